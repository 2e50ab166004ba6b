# A rebuilt island served an export from before the move

Found by the independent check of late papers.

**How it showed.** An island that was rebuilt from an early export served it, though the deed named a later version.

**Cause.** Its files may be of any time after the move, so it compared none.

**Fix.** It compares each file whose serial, without the leap, is no later than the papers'. A match sends the receipt, and anything else is withheld.

**Test.** `LatePapersTest.anEarlyExportIsWithheldThoughTheIslandWasRebuiltFromIt` and `aRebuiltIslandComparesItsFileAsItWasBeforeTheLeap`.

**Cost.** A sound file is withheld too if its serial is half the circle past the papers', or if it is added with `--keep-serial` between half a leap and a whole one past them. An early export whose serial was raised by hand still passes.

## What an independent check then tried

An independent check rebuilt an island from an early export, which was withheld, and from the promised ones, which were served. A zone that had been merged since the move was awaited again, so the island's own names missed: see `rebuilt_island_awaits_zone_that_it_merged`. Version 0.5.0 does that too.
