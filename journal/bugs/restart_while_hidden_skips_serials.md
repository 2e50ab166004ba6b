# A restart between `hide` and `publish` skipped serials at a subscriber

Found by the independent check of moves, with the script `restart_while_hidden_skips_serials`.

**How it showed.** A subscriber behind a dead link went from serial 2 to 5 by a fresh copy.

**Cause.** A restarted leader takes the link to be open. It queued the list without the zone, which later ended the replica.

**Fix.** While a hidden zone has a tail for an island that is 5 s overdue with an acknowledgement, no list is queued for it. That is replicated state, so it outlasts a restart or a change of leader.

**Test.** `PartingTest.norDoesARestartThatForgetsTheLinksSilenceInBetween`.

**Cost.** Such an island hears of the `hide`, and of other changes, only after its next acknowledgement has come.

Having the subscriber keep its replica and ask was rejected: it must drop a hidden zone when it hears. A list that is queued before anything is overdue still ends the replica.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. With only the way back broken, a subscriber did not hear of a `hide` until that was mended. Version 0.5.0 did the same.
