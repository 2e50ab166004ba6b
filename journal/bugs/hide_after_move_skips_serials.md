# `hide` and `publish` after a move skipped serials

Found by an independent check, with the script `hide_after_move_skips_serials`.

**How it showed.** A subscriber missed the new origin's updates from before the `hide`.

**Cause.** That of [two moves](two_moves_skip_serials.md).

**Fix.** The same.

**Test.** `PartingTest.norDoesHidingAfterAMoveOrAnotherHide`.

**Cost.** The same.
