# A zone that was merged into its parent was denied during an adoption

`merged-zone-in-adoption`. Found while [mending the same fault in a drain](merged_zone_is_denied_in_a_drain.md).

**How it showed.** Earth merged a zone into its parent and was restored, while Mars was cut off. When Mars adopted the new epoch it dropped the child, and denied its names from the old parent until the new copy came.

**Cause.** A new epoch left no remnants, because an adoption of a long list must drop its zones at once.

**Fix.** A new epoch leaves a remnant where a whole zone above is held. Only such a zone can be behind the list, so all others still go at once, and `LongListTest` is unchanged.

**Test.** `ZoneAboveTest.theNamesOfAMergedZoneAreNotDeniedDuringAnAdoption`. Without the fix it meets NXDOMAIN.

**Cost.** The names of any zone that an adoption drops miss until the copy of the zone above has come.

## What the independent checks tried

The independent check read the change and its test, and saw no fault. It did not run an adoption.
