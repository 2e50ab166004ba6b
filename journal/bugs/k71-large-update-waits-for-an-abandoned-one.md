# A large update waits for one whose gateway ran out of disk

**Open.** K71.

**How it shows.** A member's disk fills while it hands in a large transaction. Two seconds later, another large transaction is given to the leader, and takes 13 s. Seed 417154 still fails.

**Cause.** An island stages one large transaction at a time, and drops a silent one only after about 15 s. That this is also the seed's cause is likely, but was not traced.

**Test.** `simulation.KnownBugsTest.aLargeUpdateDoesNotWaitForOneWhoseGatewayRanOutOfDisk`.
