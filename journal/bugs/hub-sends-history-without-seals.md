# A hub tried to send history for which it had no seal

**How it showed.** Seed 20001047 of c257fcb5 ended a hub's leader with `NoSuchElementException` in `Seals.markNear`.

**Cause.** The origin had gone back in time, and then hid and published a zone. The hub's new copy went on from its replica, so its history began at 0 and its seals only after 1. A subscriber stood at 0 under that number, probably from the origin's earlier life. The hub took having the history for being able to send it.

**Fix.** `Serving.canSendAfter` is the one test of that, for the state and for the sender. With no seal ahead of it, the subscriber is owed a copy, as when the history is gone. Waiting for the next transaction would have skipped no serial, but an idle zone has none.

**Test.** `UnsealedHistoryTest` plants that state in a hub.
