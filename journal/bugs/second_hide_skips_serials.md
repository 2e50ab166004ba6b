# A second `hide` in one blackout skipped serials

Found by an independent check, with the script `second_hide_skips_serials`.

**How it showed.** A subscriber went from serial 1 to 7 by a fresh copy.

**Cause.** Published updates after the tail's end were taken for changes while hidden.

**Fix.** A zone that is still listed keeps its tail when it is hidden. `publish` checks it as before.

**Test.** `PartingTest.norDoesHidingAfterAMoveOrAnotherHide`.

**Cost.** None.
