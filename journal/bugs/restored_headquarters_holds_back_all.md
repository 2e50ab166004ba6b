# A restored headquarters held back all of its zones

It has no script. Found by the listing of known bugs (KC8).

**How it showed.** `resume` took no effect while one of the three sites that store joins was away.

**Cause.** A zone could only be withheld whole.

**Fix.** The saved order frees the zones at the island itself. Names that they lack miss, also under a wildcard or a delegation. Only publishing waits for the joins.

**Test.** `UnknownSitesTest.aResumedHeadquartersAnswersItsOwnNamesWhileAKeeperIsAway`. `removingALostKeeperEndsTheWait` expected the miss, and now checks that nothing leaves or is denied.

**Cost.** Other islands still wait, since a whole replica denies by itself. Under `--no-wait`, wildcards now miss too.

## What an independent check then tried

An independent check restored a headquarters whose site was cut off. After `resume` its zones answered, took an update and followed a primary, and absent names missed until the site was back. Wildcard and DNAME names missed even after `--no-wait`, which 0.5.0 answered, and a second `resume` of another suffix stopped the first. A secondary with no key got no transfer until `--no-wait`.
