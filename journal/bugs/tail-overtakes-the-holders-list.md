# A subscriber skipped serials after a tail had overtaken the holder's list

Found by seed 30501389, at 5c5f8c0e. The first guess was a fault of the check, as two seeds with its message had been.

**Cause.** Tails come straight from their island, while lists may pass a hub and deeds travel apart. A tail led a replica past the first version that its holder was still known to list. The subscriber took that for another history, and dropped the replica. When the zone moved once more, it had nothing for the next tail to follow.

**Fix.** Such a replica stays parked until the holder's list is known to be younger than the tail. If the holder really began at a lower sequence, that costs a heartbeat and a round trip.

| other option | why not |
|---|---|
| Stay parked for as long as the holder's first version is earlier. | A zone that passes a restored island can lose its sequence, and the names would then miss for good. |
| Go on draining until the sender's list tells of the tail's end. | The stale list may be another island's, if the zone did not change there. |

**Test.** `CarriedReplicaTest.norDoesATailThatOvertakesTheListAndTheDeed`. With one move less it passed before the fix, since the dropped replica's history goes on if the next copy has the same records. `OddMovesTest.aSubscriberTakesAZoneThatBeginsAgainAtALowerSequence` fails under the first option.
