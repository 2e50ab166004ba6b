# A large transaction was refused for a DNAME that its result allows

Script: `large_transaction_refused_for_dname`. Found by the check of the cluster's core.

**How it showed.** One transaction deleted 40,000 hosts and gave their parent a DNAME. It was refused for names below the DNAME. With 100 hosts it was taken.

**Cause.** Each piece was judged by the zone as the earlier pieces left it, and pieces are in the order of hashes.

**Fix.** From format 4, a piece that leaves a DNAME with names below it only notes that owner (`Doubts`). The last step looks at each such owner in the result.

**A second bug.** The first version failed the random comparison with the small path: it took a DNAME at the apex together with new names.
The table does not count the apex's children, so `children` was 0 there. The small path had the same hole for names that already existed, and took a DNAME at the apex of a full zone.
From format 4 both go by the zone's size there. `ZoneBuilder` asks for the apex's children too, and was left as it is: it also judges followed zones,
where a signed zone with a DNAME at its apex may rightly have NSEC3 names.

**Tests.** In `LargeVerdictTest`, `aDnameMayReplaceALargeSubtree`, `aDnameAtTheApexNeedsAnEmptyZone` and the random comparison. Each failed with format 3's rules, which the first two also pin.

**Cost.** The last step reads one row for each DNAME that was in doubt.

`ZoneBuilder` was [mended later](apex-dname-in-a-file.md).

## What the independent checks tried

The independent check swapped 8,000 hosts for a DNAME and back under kills, and in a half-upgraded island, where both versions kept format 3's verdict and equal zones. It found that the new rule for the apex refused a new target for the DNAME of a zone signed with NSEC3, which 0.3.0 took (`signed_apex_dname_cannot_change`). That passed once it was mended.
