# A second `resume` stopped the zones of the first

Script: `second_resume_stops_served_zones`. Found by the independent check of the fixes of restores.

**How it showed.** Under `awaits-joins`, `resume depot.` stopped `hq.`.

**Cause.** A list replaced the saved order, which had begun to serve zones.

**Fix.** Orders add up. Only a list that names a part of a saved `--all` takes back the rest of it, as adding there would bring back [an earlier bug](named_resume_does_not_narrow_saved_all.md). A list with `--no-wait` publishes only what it names.

**Test.** `OwnSuffixesTest.aSecondOrderStopsNothingThatTheFirstResumed`, and the two after it.

**Cost.** One stored set.

## What an independent check then tried

An independent check ran the script and three other series of orders, with exceptions and a kill. Orders added up, and naming a part of a saved `--all` took back the rest, as the manual says. After a saved order, `resume depot. --no-wait` replied that it was saved too, and advised `--no-wait`.
