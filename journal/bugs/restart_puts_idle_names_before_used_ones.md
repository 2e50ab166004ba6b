# A new leader put idle outside names before used ones

Script: `restart_puts_idle_names_before_used_ones`. Found by an independent check of version 0.5.0.

**How it showed.** After a restart, a name in use waited behind 1,200 idle ones at every look, for two hours.

**Cause.** Times of use lived only in the leader, so a new one took every name for just used.

**Fix.** A name's row keeps its last use, to ten minutes. `LookQueues` gives idle names 16 places of their own, beside the 32 of used ones. A row of an earlier release has no such time: until a use is reported it keeps the pace of a used name for two hours, in the places of idle ones.
A lead was true as well: a report of use that was lost or held back was not made again until another name was used. `UseReports` now searches again until nothing is left to report.

**Test.** `OutsideTest.aNewLeaderKnowsWhichNamesAreIdleAndTheyHoldUpNoOther` and `aReportOfUseThatIsLostIsMadeAgain`, seen to fail without the fix.

**Cost.** A row is written for each report of use, about once an hour for a name. In a blackout the search for used names repeats, every 8 s with 100,000 names.

**Not chosen.** Ranking only by reports since the start needs no row, but other islands report once an hour.

## What an independent check then tried

An independent check ran the script, and the name in use was current within its TTL. A folder of 0.5.0 opened, and its alias was refreshed.
