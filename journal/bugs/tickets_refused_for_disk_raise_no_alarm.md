# Tickets were refused for lack of disk with no alarm

Script: `tickets_refused_for_disk_raise_no_alarm`. Found by the independent check of full disks.

**How it showed.** With 285 MiB free and 35,821 tickets open, every miss was refused with "the gateway's disk is nearly full", and no alarm was raised.

**Cause.** [Room is kept for the answers](../refusing-by-steps.md), so tickets stop above the mark at which `disk-nearly-full` is raised.

**Fix.** The first such refusal raises `disk-nearly-full`, with the subject `tickets`. `AnswerRoom` looks again each second, and clears it once there is room.

**Test.** `FillingDisksTest.ticketsThatHaveFilledTheirIslandAreAnswered`.

**Cost.** One timer while the alarm lasts. The refusal stays: ten million open tickets need 10 GB free. No attempt failed.
