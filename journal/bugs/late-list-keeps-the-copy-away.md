# A late list of an earlier holder kept a moved zone's copy away

Found by seed 44002497, at 2831b212. A subscriber's replica of a moved zone stood still for good, under `feed-stalled`.

**Cause.** The subscriber had declined the holder's copy while its replica waited for an earlier holder. That island's late list named the zone anew. `Carrying.listed` then passed the replica to the holder, as if the holder had just listed it, and so opened no new session there.

**Fix.** Only the holder's own list takes that way. It cost nothing, and the seed passes with this change alone.

**Test.** `CarriedReplicaTest.aLateListOfAnEarlierHolderDoesNotKeepTheCopyAway`.
