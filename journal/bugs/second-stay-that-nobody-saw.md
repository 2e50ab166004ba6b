# A subscriber did not ask for a stay that it never heard of

Found by [the guard against skips](../guard-against-skips.md), in seed 82000239. A zone went back to the island that had made a subscriber's replica, changed, and moved on twice. The subscriber saw none of those deeds.

**Cause.** It asked every island that may have had the zone in between, except that maker, and then dropped its replica.

**Fix.** It asks the maker last. That costs one more round trip before a replica is given up.

**Test.** `CarriedReplicaTest.theIslandThatMadeAReplicaIsAskedForASecondStayThatNobodySaw`.
