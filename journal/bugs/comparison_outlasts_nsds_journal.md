# A comparison can outlast NSD's journal

Script: `comparison_outlasts_nsds_journal`. Found by the independent check of followed zones. The mend 1aad2aca8 brought it. **Open.**

**How it shows.** NSD keeps five steps. With a whole transfer of 17 s and a serial every 2 s, the history has serial 13 alone, and not 2 to 13. The records are right.

**Cause.** With no last step to compare, as after a copy, a change waits for a whole transfer. The IXFR is asked for only afterwards.

**Plan.** Fetch the IXFR first, and again at each NOTIFY. Hold the steps, and apply them once the copy bears them out. Nothing was tried. The mend stays, since what it prevents is wrong records.
