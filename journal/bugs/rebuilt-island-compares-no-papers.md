# A rebuilt island served an export from before the move

Found by the independent check of late papers.

**How it showed.** An island that was rebuilt from an early export served it, though the deed named a later version.

**Cause.** Its files may be of any time after the move, so it compared none.

**Fix.** It compares each file whose serial, without the leap, is no later than the papers'. A match sends the receipt, and anything else is withheld.

**Test.** `LatePapersTest.anEarlyExportIsWithheldThoughTheIslandWasRebuiltFromIt` and `aRebuiltIslandComparesItsFileAsItWasBeforeTheLeap`.

**Cost.** A sound file is withheld too if its serial is half the circle past the papers', or if it is added with `--keep-serial` between half a leap and a whole one past them. An early export whose serial was raised by hand still passes.
