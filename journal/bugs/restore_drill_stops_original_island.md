# A trial restore stopped the real island

Script: `restore_drill_stops_original_island`. Found by the check of other checks' suspicions.

**How it showed.** A backup was restored on a spare machine, which greeted Mars. Mars then wrote to Earth under the later epoch, and Earth held all its zones back as if it had been formed again.

**Cause.** A wrong clock can give an earlier life the later epoch, so any other epoch counted as proof of one.

**Fix.** An island that knew such an earlier life drops all that we send. So in format 4 a later epoch proves nothing if that island has ever acknowledged us. `old-epoch` is still raised.

**Test.** `EarlierLifeTest.aTrialRestoreThatReachesANeighbourLeavesTheRealIslandServing`. Without the fix Earth raises `formed-again`.

**Cost.** None was seen. A neighbour that has met the spare, and never the real island, still stops it.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
