# Updates on one TCP connection changed order

Script: `pipelined_updates_change_order`. Found by the check of clients and access.

**How it showed.** While a large transaction held up one zone, a client sent a host for that zone and then an alias to it in another. The alias was applied first.

**Cause.** `RequestQueue` kept order within a zone, and knew nothing of connections.

**Fix.** `KeyedExchange` numbers each TCP connection, and a request waits behind any held one of its connection.
The old rule also held every zone that a held request touched. With connections added, that would have spread one client's wait to all clients of its other zones,
so now only the busy zone is held. That also mends `large_transaction_holds_up_other_zone`, whose script now passes.

**Test.** `UpdaterTest.anUpdateWaitsForThoseBeforeItOnItsConnectionAndForNoOther`, which failed when connections were not held.

**Cost.** A connection's updates of other zones wait with its first held one.

## What the independent checks tried

The independent check pipelined about 6,700 updates that alternated between two zones, beside large transactions, kills and pauses, and saw none overtake. In a half-upgraded island the same load showed overtaking only at gateways that ran 0.3.0 for all or part of the time.
