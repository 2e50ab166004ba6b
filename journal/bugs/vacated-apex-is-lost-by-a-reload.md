# A gateway that reloaded forgot a vacated apex

Found by reading. `Moves` notes an apex that once had a local zone when its zone goes, and acts on that at the end of the log entry. A carried replica is dropped after that step, so the note waited in memory for the next entry. A gateway that reloaded in between opened one session fewer than the others, and so went astray.

**Fix.** The note is stored with the rest of the state. Acting on it once more in each entry would have mended only this order of the steps.

**Test.** `CarriedReplicaTest.aGatewayThatReloadsAfterAReplicaIsDroppedActsAsTheOthers`.
