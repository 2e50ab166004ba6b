# A type that was never fetched is denied

K19, from the project's own records. **Open.** `OutsideTest.aTypeThatWasNotFetchedIsNotDeniedThoughAllTheOthersWere` shows it, and is expected to fail.

**How it shows.** A server gives NXDOMAIN for each type that a name lacks, against RFC 8020. If the name has only a type that the gateway does not fetch, the gateway denies that type too.

**Cause.** A denial has no list of the types that it speaks for.

**What was considered.** Giving a denial that list, as an existing name has, is a small change. But the denial that stands in for a name in a hidden zone would need the same list. Otherwise another island could tell a hidden name from one that does not exist, by asking for an unfetched type. That second half has not been written, so neither was applied.
