# A trial restore stops the real island if a neighbour meets the trial first

**Open.** Left by the fix of `restore_drill_stops_original_island`.

**How it shows.** A neighbour that has never heard the real island hears a restored copy of it. It then writes to the real one under the copy's epoch, and that raises `formed-again` and holds its zones back.

**No fix was tried.** An island that was formed again under a wrong clock sees the same: a later epoch, from a neighbour that has never acknowledged it. That one must hold its zones back, or serials would go back.
That a backup has been taken does not tell the two apart either, since an island that was formed again can be backed up before it hears a neighbour.

**Test.** `KnownLinkBugsTest.aTrialRestoreThatANeighbourMeetsFirstLeavesTheRealIslandServing`.
