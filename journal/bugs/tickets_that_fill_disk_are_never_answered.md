# Tickets that had filled a disk were never answered

Script: `tickets_that_fill_disk_are_never_answered`. Found by the independent check of the system's limits.

**How it showed.** One host's junk misses in a blackout brought a ship's disk to its mark. When the link returned, no ticket was answered and no change came.

**Cause.** Tickets were issued up to the very mark at which all packets were turned away.

**Fix.** Replies and changes come in for 128 MiB past the mark. New tickets stop once the answers to the pending ones would reach the mark. See [what a nearly full disk refuses](../refusing-by-steps.md), which also gives the cost and the options that lost.

**Test.** `FillingDisksTest.ticketsThatHaveFilledTheirIslandAreAnswered`.
