# A resolver's cache sent an ended override to another island

Script: `resolvers_cache_sends_ended_override_to_mars`. Found by the independent check of the mends of updates. [The mend of ended overrides](ended_override_fails_name_at_other_islands.md) brought it, and no release had it.

**How it showed.** Unbound with `serve-expired` or `cache-min-ttl` kept an override past its TTL. Mars then got Earth's private address, as a fresh answer.

**Cause.** To shorten a day of SERVFAIL, a repeat of an ended override was believed after its TTL, if another type's denial had a real SOA. That says nothing of the type that is cached.

**Fix.** That rule is undone. Nor does such a denial any longer withdraw the name from other islands before the TTL has passed.

**Cost.** A name that has really moved to its override's address fails for a day again.

**Test.** `OutsideTest.aCacheMayHaveAnEndedOverrideThoughItsOtherTypesComeFromTheRealServers`.
