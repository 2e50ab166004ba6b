# History that had filled a disk was never released

Script: `history_that_fills_disk_is_never_released`. Found by the independent check of the system's limits.

**How it showed.** A blackout's history brought the origin's disk to its mark. The subscriber then caught up, but the origin refused every update for good.

**Cause.** `PacketBuffer` logged no packet while the disk was nearly full, not even the acknowledgements that release history.

**Fix.** Acknowledgements and subscriptions are always taken. See [what a nearly full disk refuses](../refusing-by-steps.md), which also gives the cost and the options that lost.

**Test.** `FillingDisksTest.historyThatHasFilledItsOriginGoes` and `historyThatHasFilledAHubGoes`, and `ShortOfRoomTest`.
