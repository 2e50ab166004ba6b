# A removed zone stayed ceded in memory, and the members differed

Found by the simulation: seed 701002.

**How it showed.** All three members of an island raised `members-differ` in `zones`. Two still had a time from which ceded zones age. The third had none. On real processes, one of 300 quick moves left a zone ceded, and after a restart and a refill no gateway answered for any of those zones.

**Cause.** `Moves.ceded` lives in memory, and is worked out from the zones at a start or a refill. `Moves.finishEntry` took a removed zone out of it only if the apex was empty. If the new origin's heartbeat came in the same log entry as the removal, a partial replica was already there. So running members kept the zone as ceded, while one that loaded its state later did not, and cleared the time. The island also did not ask for the whole zone.

**Fix.** A zone stops being ceded once the apex holds no own zone. From format 4, the new origin's zone is then placed and asked for, as after any other removal.

**Test.** `MoveTest.aRemovedZoneIsNotCededThoughItsHeirsReplicaCameInTheSameEntry`. It installs the replica itself, in place of a heartbeat.

**Wrong guess.** That one of the latest fixes had brought it. The faulty line is older, and they only changed the seed's story. A first form of the fix only ended the ceding, and the island did not get the zone whole.

**Cost.** None is known. In format 3 the island still does not ask for the whole zone in that entry, as members of 0.3 do not.

**An independent check of the fix reports:** "With three gateways at the old island, 300 zones were each removed within a second of being added at the busy new origin, then one gateway was restarted and another emptied: an earlier build kept one zone ceded and all three raised members-differ (1 run of 1), while the fix raised no alarm and held all 300 whole (2 runs, and 1 beside gateways of 0.3). The race is rare (1 removal of 300) and it is not known that those runs met it; reading found no way for stored state to differ from 0.3's or after a restart."
