# A suffix without zones was awaited for as long as its old island was cut off

Script: `unused_suffix_taken_back_blanks_own_names`. Found by the independent check of the fixes to denials, which caused it.

**How it showed.** Three days after Earth took it back, a wildcard under it in Earth's own zone still missed.

**Cause.** The gap for the suffix itself was kept, like a zone's, until the old island was heard.

**Fix.** That gap waits only for the new owner.

**Test.** `MovingZoneTest.aSuffixWithoutZonesIsNotAwaitedForAsLongAsItsOldIslandIsCutOff`. Without the fix the name misses.
