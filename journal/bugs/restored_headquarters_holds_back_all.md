# A restored headquarters held back all of its zones

It has no script. Found by the listing of known bugs (KC8).

**How it showed.** `resume` took no effect while one of the three sites that store joins was away.

**Cause.** A zone could only be withheld whole.

**Fix.** The saved order frees the zones at the island itself. Names that they lack miss, also under a wildcard or a delegation. Only publishing waits for the joins.

**Test.** `UnknownSitesTest.aResumedHeadquartersAnswersItsOwnNamesWhileAKeeperIsAway`. `removingALostKeeperEndsTheWait` expected the miss, and now checks that nothing leaves or is denied.

**Cost.** Other islands still wait, since a whole replica denies by itself. Under `--no-wait`, wildcards now miss too.
