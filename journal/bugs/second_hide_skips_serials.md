# A second `hide` in one blackout skipped serials

Found by an independent check, with the script `second_hide_skips_serials`.

**How it showed.** A subscriber went from serial 1 to 7 by a fresh copy.

**Cause.** Published updates after the tail's end were taken for changes while hidden.

**Fix.** A zone that is still listed keeps its tail when it is hidden. `publish` checks it as before.

**Test.** `PartingTest.norDoesHidingAfterAMoveOrAnotherHide`.

**Cost.** None.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. A name that was added and deleted during the first of two hides did not appear in the subscriber's history.
