# A hub kept no spare copy for a day after its disk was nearly full

D14. Found by two seeds of the simulation.

**How it showed.** An island behind the hub got no first copy in a blackout that began within that day.

**Cause.** The pause, which keeps a disk at its limit from fetching and dropping every zone in a loop, took no account of how much room had come back.

**Fix.** `RoomForCopies` ends the pause once the leader has 1 GiB to spare. If a disk then fills again, the whole day must pass. Ending it every time was not built: the leader does not know how much its peers have to spare, so the loop could return.

**Test.** `SpareCopiesTest.copiesReturnAsSoonAsADiskThatWasFullHasAmpleRoom`, and `aDiskThatFillsAgainFetchesNoCopyThatDay` for the loop.

**Cost.** At most one more fetch of each zone in a day.
