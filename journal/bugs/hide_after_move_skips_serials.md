# `hide` and `publish` after a move skipped serials

Found by an independent check, with the script `hide_after_move_skips_serials`.

**How it showed.** A subscriber missed the new origin's updates from before the `hide`.

**Cause.** That of [two moves](two_moves_skip_serials.md).

**Fix.** The same.

**Test.** `PartingTest.norDoesHidingAfterAMoveOrAnotherHide`.

**Cost.** The same.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. A move, a `hide`, a `publish` and a second move in one blackout skipped nothing. Changes that were made while hidden did not appear in the subscriber's history.
