# A root resolver denied an island's own suffix

Script: `second_suffix_is_denied_by_resolver`. Found by the independent check of the fixes to denials, which caused it.

**How it showed.** With the suffixes `earth.` and `.`, and no zone `earth.`, that name got the outside world's NXDOMAIN though zones lay below it.

**Cause.** `Successions.isInner` dropped the claim under any suffix of the same island.

**Fix.** A suffix that lies only within a catch-all keeps its claim.

**Test.** `ZoneAboveTest.aSuffixStillBarsTheRootZone`. Without the fix it gets NXDOMAIN.

**Cost.** A zone that is merged into a whole root or `arpa.` zone [was refused](merged-into-a-catch-all.md) until its suffix was given up, and at a partial replica still is.

## What the independent checks tried

The independent check only read this change, and saw that it waits for format 4.
