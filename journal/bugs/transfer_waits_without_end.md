# A transfer could wait for memory without end

No script. Found by the independent check of [the fix for ordinary transfers](ordinary_ixfrs_are_refused.md).

**How it showed.** A tiny zone's transfer waited for as long as slow secondaries held the room.

**Cause.** The queue of `TransferRoom` had no limit.

**Fix.** After 20 s the transfer ends with `REFUSED`, and NOTIFY follows once another has ended.

**Cost.** It then starts again from its beginning. Slow readers can still delay others.

**Test.** `TransferRoomTest.aWaitBehindStalledReadersEnds`.

## What an independent check then tried

An independent check gave a gateway of 256 MiB 29 slow readers. A tiny zone still came at once, and a large one came whole afterwards. The refusal after 20 s was not observed.
