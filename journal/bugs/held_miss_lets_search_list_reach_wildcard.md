# A held miss let a search list reach a wildcard

An independent check found it, with `held_miss_lets_search_list_reach_wildcard`. Under `wait_for_reply_s`, glibc gave up on a held query, tried its search domain, and got the wildcard's address.

**Cause.** A failure was noted only when its SERVFAIL left, and a held miss is silent until then.

**Fix.** `QueryProcessor.respond` notes every miss as it is looked up. A held miss that ends in NXDOMAIN is forgotten again.

**Cost.** A wildcard's longer name fails once more after a held miss that was answered in time.

**Test.** `SearchListsTest.aMissCountsWhileItIsHeldAndNoLongerOnceItIsDenied`.
