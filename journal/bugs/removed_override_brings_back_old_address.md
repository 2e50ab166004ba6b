# A removed override brought back an old address as fresh

Script: `removed_override_brings_back_old_address`, and KO19. Found by an independent check of version 0.5.0.

**How it showed.** The real name moved to the address of its override. Once that was removed, hosts got the address from before it, unmarked. And a name that was pinned to its real address went stale on other islands (KO19).

**Cause.** A reply that repeats an override may have come from a gateway, so it was dropped, and the held records only aged.

**Fix.** `OverrideFilter.judge` compares such a reply with what is held. If they differ, and the override has ended, the name is marked stale at once. So it is under an override if the look is *witnessed*: no type failed, and one was denied with an SOA that is no gateway's. If they are equal, a witnessed look confirms the name, which gives nothing away.

**Test.** `OutsideTest.anAddressThatAFormerOverrideKeepsFromChangingIsStale` and `aNameThatIsPinnedToItsRealAddressIsConfirmedByItsRealServersAlone`, seen to fail without the fix.

**Cost.** Behind a resolver that does ask a gateway, a right address is marked stale while its cache has the ended override.

The old address is [no longer served](ended_override_serves_old_address_as_stale.md), and the tests named here went with that change.

**What was left.** The new address is still not stored for the override's TTL and a day. Storing it on a witnessed look was weighed and rejected: a cache keeps each type apart, so it can have the override's address beside real denials, and the override would leave the island. For the same reason, a name that was pinned before it could be fetched stays `refused` elsewhere.

`OutsideTest.aNameThatMovedToTheAddressOfItsOverrideHasItOnceThatHasEnded` is expected to fail, as `moved-to-its-override`. Three more ways were weighed, and none was built:

| way | why not |
|---|---|
| Believe the address once the override's TTL has passed. | A resolver that raises TTLs or serves expired records gives the same bytes for the override. It would leave the island as a fresh answer. |
| Believe it once its TTL is seen to rise, which shows a new fetch. | So does a change between two caches behind one address, or to the TTL of an expired record. |
| Stop serving the old address. | If the reply is only the cached override, every island loses a right address. |

## What an independent check then tried

An independent check read the change and ran the script. The old address was marked within a second of the removal. A name pinned to its real address was not tried.
