# A refused lookup let a search list reach a wildcard

An independent check found it, with `refused_lookup_lets_search_list_reach_wildcard`. A gateway with no majority refused a name, glibc tried its search domain, and by then the wildcard answered.

**Cause.** Only SERVFAIL armed the guard.

**Fix.** Every refusal for want of a current view arms it, also of a passed or a costly lookup. The refusal of a name in no zone does not, as it is that name's answer.

**Cost.** One write to the guard's table for each refusal.

**Test.** `SearchListsTest.aRefusalCountsUnlessTheNameIsInNoZone`.
