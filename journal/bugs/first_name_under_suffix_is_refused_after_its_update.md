# A suffix was denied for a second after an update of the root zone

Script: `first_name_under_suffix_is_refused_after_its_update`. Found by the independent check of the fixes to moves and secondaries.

**How it showed.** Earth had the suffixes `.` and `earth.`. For up to a second after the root zone gained its first name under `earth.`, that name was refused. For as long after it lost the name, `earth.` was denied, above a living zone.

**Cause.** The fix of [`merged-into-a-catch-all`](merged-into-a-catch-all.md) made a claim depend on a zone's names, but claims are worked out only about once a second.

**Fix.** That fix was undone, which ends the denial. No release had it.

**Afterwards.** The second fix of the older bug shows the new name at once.

**An independent check reports:** "I reran the finder's script, and the suffix was denied after none of four deletions, while all four new names were still not shown."
