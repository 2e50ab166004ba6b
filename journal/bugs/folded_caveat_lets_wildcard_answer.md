# A folded caveat let a wildcard answer

The independent check of answers found it, and `folded_caveat_lets_wildcard_answer` showed it. A refused version added 1,001 hosts, and they got the wildcard's address. With 1,000 they missed.

**Cause.** So many caveats are folded to the apex, and a caveat stops only the wildcards above it. The same held past 10,000 awaited zones.

**Fix.** The fold adds a mark that stops the zone's wildcards. A refused version gets it only if a wildcard stands for one of its new names.

**Cost.** All wildcards of that zone miss until the caveat ends. A version that could not be copied still stops none, since nothing is known of its names. There were no failed attempts.

**Tests.** `PrimaryBehindTest.andItsWildcardsStopIfOneStandsForAnyOfThem` and `CaveatsTest.aCaveatThatIsFoldedStillStopsAWildcard`.
