# A removed zone stayed ceded in memory, and the members differed

Found by the simulation: seed 701002.

**How it showed.** All three members of an island raised `members-differ` in `zones`. Two still had a time from which ceded zones age. The third had none.

**Cause.** `Moves.ceded` lives in memory, and is worked out from the zones at a start or a refill. `Moves.finishEntry` took a removed zone out of it only if the apex was empty. If the new origin's heartbeat came in the same log entry as the removal, a partial replica was already there. So running members kept the zone as ceded, while one that loaded its state later did not, and cleared the time. The island also did not ask for the whole zone.

**Fix.** A zone stops being ceded once the apex holds no own zone. From format 4, the new origin's zone is then placed and asked for, as after any other removal.

**Test.** `MoveTest.aRemovedZoneIsNotCededThoughItsHeirsReplicaCameInTheSameEntry`. It installs the replica itself, in place of a heartbeat.

**Wrong guess.** That one of the latest fixes had brought it. The faulty line is older, and they only changed the seed's story. A first form of the fix only ended the ceding, and the island did not get the zone whole.

**Cost.** None is known. In format 3 the island still does not ask for the whole zone in that entry, as members of 0.3 do not.

**An independent check of the fix reports:** "Moved and removed 300 zones at a three-gateway island under updates, then restarted one gateway and emptied another, on the fix and beside 0.3: no members-differ, and all 300 were whole. The build before the fix passed too, so the same-entry case was only read."
