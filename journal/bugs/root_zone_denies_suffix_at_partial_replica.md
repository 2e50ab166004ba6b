# A partial replica of a root zone denied a suffix above a living zone

Script: `root_zone_denies_suffix_at_partial_replica`. Found by the independent check of the fixes to moves and secondaries.

**How it showed.** Earth had the suffixes `.` and `earth.`. An update took the root zone's last name under `earth.`. Io, which had looked up `earth.`, then answered NXDOMAIN for it for good, while it served `lib.earth.`.

**Cause.** The fix of [`merged-into-a-catch-all`](merged-into-a-catch-all.md) dropped the suffix's claim at a partial replica. The origin guarded only new requests, so a watched name was pushed as denied.

**Fix.** That fix was undone. No release had it.

**Test.** The script was run again. `ZoneAboveTest.aSuffixStillBarsTheRootZone` holds the claim in place.

**Cost.** The older bug is open again.

**An independent check reports:** "I reran the finder's script once, and both islands answered REFUSED."
