# An answered miss failed a local wildcard's name

The independent check of answers found it, and `answered_miss_fails_local_wildcard_name` showed it. `www.earth` was held and answered at its first try. Ten seconds later, `www.earth.proxy.mars` got SERVFAIL.

**Cause.** Since [every miss arms the guard](held_miss_lets_search_list_reach_wildcard.md), only a denial disarmed it.

**Fix.** An answer that comes within 0.9 s takes its own try back. No resolver has given up by then. Clearing the whole entry was rejected: another try may have failed, and its host be on its way to the longer name.

**Cost.** None. A miss that is held for longer still arms the guard, since a host with `timeout:1` has gone on to its search list. There were no failed attempts.

**Test.** `SearchListsTest.norOnceItIsAnsweredBeforeTheHostCanHaveGivenUp`.
