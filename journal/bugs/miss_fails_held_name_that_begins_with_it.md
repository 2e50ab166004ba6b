# A miss failed a held name that begins with it (M1)

The independent check of hubs found it, with `miss_fails_held_name_that_begins_with_it`. While one host missed `shop.com`, all hosts behind its cache got SERVFAIL for the held `shop.com.au`.

**Cause.** A fetched name did not say whether a wildcard had made it, so the guard against search lists withheld every one.

**Fix.** The origin marks a wildcard's verdict (`Verdict.FROM_WILDCARD`), and only a marked one is withheld.

**Cost.** Outside names, and those from an origin at 0.7, are no longer guarded. See [the decision](../search-lists.md#in-08-only-a-known-wildcards-answer-is-withheld).

**Test.** `SearchListsTest.aFetchedNameFailsOnlyIfAWildcardMadeIt`.
