# `serve-stale` split a half-upgraded island

Script: `serve_stale_splits_half_upgraded_island`. Found by the independent check of [the fix for moving zones](zone_above_denies_moving_zone.md), which caused it.

**How it showed.** An island in format 3 followed an origin whose list had the mark of a move. After `serve-stale` its old gateways gave an age of 57 years and its new one 2 days, and the new one raised `astray`.

**Cause.** The mark had the longest possible staleness bound, and `serve-stale` uses the longest in the list. We had it skip marks, in every format, and forgot that marks reach islands in format 3.

**Fix.** A mark keeps its zone's bound, or an hour if that is more, and `serve-stale` treats it as 0.3 does.

**Test.** `MoveTest.aMarkKeepsItsZonesBound`, which finds 36,500 days without the fix. Only the script compares the two versions.

**Cost.** None.

## What the independent checks tried

The independent check read the change, which gave `serve-stale` the rule of 0.3 again, and ran the script against that release. The gateways agreed.
