# A transfer could wait for memory without end

No script. Found by the independent check of [the fix for ordinary transfers](ordinary_ixfrs_are_refused.md).

**How it showed.** A tiny zone's transfer waited for as long as slow secondaries held the room.

**Cause.** The queue of `TransferRoom` had no limit.

**Fix.** After 20 s the transfer ends with `REFUSED`, and NOTIFY follows once another has ended.

**Cost.** It then starts again from its beginning. Slow readers can still delay others.

**Test.** `TransferRoomTest.aWaitBehindStalledReadersEnds`.
