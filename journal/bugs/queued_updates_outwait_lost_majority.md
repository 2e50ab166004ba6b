# Queued updates were refused in turns of 5 s

Script: `queued_updates_outwait_lost_majority`. Found by an independent check.

**How it showed.** With two of three gateways dead, the last of twelve transactions was refused after half a minute.

**Cause.** `RequestQueue` keeps two commands in the log. When they failed it proposed the next two, each with a new 5 s.

**Fix.** When a command fails as unavailable, all requests that wait behind it fail with it. They get the same refusal, which leaves the outcome open, and none of them can overtake one that failed.

**Test.** `UpdateWaitsTest.withoutAMajorityAllThatAreQueuedAreRefusedTogether`.

**Cost.** An update that has only just been queued is refused too, though the majority might have been back within its own 5 s.

**An independent check reports:** "I kept 12 updates pipelined at each gateway through 48 cuts and 21 pauses and kills, and none was lost, doubled or out of order, but I did not take the majority away."
