# `adopt` deletes the only copy of acknowledged updates (KL1)

Found by reading the limits against the brief. It has no script.

**How it showed.** After an origin's restore, rebuilding or rollback, a replica could have updates that no other disk had. `adopt` replaced it. A whole zone could be exported first, if the operator thought of it, and a partial one could not.

**Cause.** `FeedOrders.adopt` kept nothing.

**Fix.** The replicated command first stores every replica that its list names, in `Discards`. `interisland discarded` lists, exports and removes them. A partial replica's export has its SOA only as a comment, because loading it as the zone would delete every other name.

| option | verdict |
|---|---|
| The command writes exports to the operator's disk. | An HTTP call would keep nothing. |
| Each gateway writes a file. | A replaced gateway and a backup would lack it. |
| The call uploads the copies in parts before the order. | It holds up no update, but the replica can change in between, so the order would need the whole mechanism as well. |
| The order stores them in its own log entry. | Chosen: no way to adopt can leave it out. |

**Tests.** `AdoptionTest` has a fork, a rebuilding and a partial replica. `RestoreIT` loads an export at the origin, and sees the lost name come back.

**Cost.** A million names held the state loop for 0.6 s with a store in memory, and took 31 MB before compression. The space stays until an operator frees it. A forked replica of a zone that its origin has since hidden is kept too, for the island's administrators alone.

**What is left.** Updates that reached no other island are still lost with their disks.

## What an independent check then tried

An independent check adopted a restored origin, and then backed up and restored the adopting island. The exports of two whole replicas, one with 20,000 names, escapes and an unknown type, had the same records as before, and `zone add` and `zone load --force` brought them back at both islands. A partial replica's export had its name and its denial, and was refused as a zone file. Listing and exporting were refused without a token, and by the code need the admin right for the whole island.
