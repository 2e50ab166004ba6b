# An ended override fails its name at other islands

Script: `ended_override_fails_name_at_other_islands`. Found by the independent check of held names. [The mend of ended overrides](ended_override_serves_old_address_as_stale.md) brought it.

**How it shows.** Earth's resolver still has an ended override in its cache. Earth withdraws the name's real address, and the contact ends. Mars gets SERVFAIL for the outage, with no ticket.

**Cause.** That reply cannot be told from one for a name that has moved to the override's address.

**Fix.** For the override's TTL, such a reply withdraws the name only from the island's own hosts, by a note in the verdict (`Verdict.DISPUTED`). Other islands keep the real records, marked stale. A reply that outlasts the TTL withdraws the type everywhere.

The note ends by itself. Otherwise a resolver that asks the gateway would get SERVFAIL for good, and could never end the dispute.

The first form also believed such a reply after the TTL, and so [sent an override to other islands](resolvers_cache_sends_ended_override_to_mars.md).

**Cost.** If the name has really moved, other islands keep the old address for the override's TTL, as they did under the override.

**Test.** `OutsideTest.otherIslandsKeepTheRealRecordsOfAnOverriddenNameAndTheyAge`, `aNameThatMovedToItsEndedOverrideGivesNothingOld` and `aCacheMayHaveAnEndedOverrideThoughItsOtherTypesComeFromTheRealServers`.
