# After `resume --no-wait`, a host could tell which hidden names exist

Script: `no_wait_tells_hidden_names_apart`. Found by the independent check of [the rule for cuts](../cuts.md). It has no id in `KNOWN-BUGS.md`. That rule caused it.

**How it showed.** While `awaits-joins` stood, a site got NXDOMAIN for the names that exist in headquarters' hidden and local zones. Absent names stayed pending.

**Cause.** `Feeds.isClosed` parked a request if the name's zone lacked it, and read hidden zones for that too.

**Fix.** It judges by the published zone that would answer.

**Test.** `UnknownSitesTest.aResumeThatDoesNotWaitTellsNoLocalNamesApart`. Its first form took no ticket, so it asked headquarters nothing, and passed without the fix.

**Cost.** Such names wait for the joins, as absent ones do. No independent check has tried this fix.
