# A type that was never fetched was denied

K19, from the project's own records.

**How it showed.** A server gives NXDOMAIN for each type that a name lacks, against RFC 8020. If the name had only a type that the gateway does not fetch, the gateway denied that type too.

**Cause.** A denial had no list of the types that it speaks for.

**Fix.** From format 4 it has that list, as an existing name does. The denial that stands in for a name in a hidden zone comes from the same method, `WayOut.denial`.
Otherwise another island could tell a hidden name from one that does not exist, by asking for an unfetched type. The stand-ins are told again on entering format 4, and when the fetched types change.

**Tests.** In `OutsideTest`, `aTypeThatWasNotFetchedIsNotDeniedThoughAllTheOthersWere` and `aHiddenNameIsDeniedForTheSameTypesAsOneThatDoesNotExist`. Without the fix both get NXDOMAIN.
`anAliasExistsThoughItsTargetDoesNot` had expected NXDOMAIN for an unfetched type. It now expects that for a fetched one, and no denial for the other.

**Cost.** An outside name that really does not exist gets SERVFAIL for an unfetched type, and for ANY. Each denial is about 35 bytes longer.
Denials that are already held get their list at their next refresh. An island of 0.3 ignores the list.

## What the independent checks tried

The independent check asked for a fetched and an unfetched type of a missing name and of a hidden one. A new island got the same replies for both names, and an island of 0.3 took the longer denial and gave NXDOMAIN as before.
