# `withheld` never cleared for a replica from which no name is read

Found by the simulation, seed 601226 at commit 00babdba.

**How it showed.** A restored island kept the alarm `withheld` for good, though it answered every name.

**Cause.** Its backup held two names of a resolver's zone, and both had since come to lie in a zone below. The origin answered them from that zone, and said nothing more of the resolver's, which stayed withheld until a miss would ask for it. The alarm counted any withheld replica that had names.

**Fix.** `Inspector` counts a replica only if one of its names would be read from it.

**Test.** `AlarmsTest.aRestoreWithholdsNothingOnceAllOfAResolversNamesAreInAnotherZone`, which fails without the fix.

**Cost.** While the alarm is considered, the replica's names are read until the first that is its own.

**An independent check of the fix reports:** "A restored, cut-off island that held only a denial raised withheld, and cleared it 1.3 s after the link returned. I did not run the resolver's case."
