# A restored island shows an old origin's copy of a zone that has moved

Script: `restored_replica_shows_old_origins_copy`. Found by the independent check of the operator's tools. **Open if the old origin cannot tell of the move.**

**How it shows.** Tharsis holds a zone whole and is backed up. The zone moves from Earth to Luna, and Earth has yet to remove its copy. Tharsis shows Luna's serial 2 and is then restored. In about one restore of two it answers with serial 1, as fresh, for up to two seconds. 0.3.0 has it too.
By reading, it lasts for as long as the only island heard is an old origin that has not heard of the move.

**Cause, from reading.** An old origin lists a ceded zone like any other. `Heartbeats.confirmRestore` releases a feed's replicas at its first heartbeat, while the directory is still the backup's.

**Fix.** `CededListings`. From format 4 a bulletin ends with the numbers of the listed zones that have moved away, and hubs pass them on. A restored island keeps those replicas withheld, until it hears of the move or the move is undone.
The numbers are not signed, which lets a hub withhold a zone, as it could before. Version 0.3 reads past them.

**An option that lost.** The restored island could wait until it has read a neighbour's directory. That is a new wait for every replica after every restore.

**Test.** `replication.feed.MoveTest.aRestoredReplicaDoesNotShowAZoneThatItsOriginKnowsToHaveMoved`.

**Cost.** A few bytes in each heartbeat while a move is unfinished.

**Partial replicas** (`restored-partial-of-a-moved-zone`). The old origin still answered requests for single names, and its seal confirmed a restored partial replica.
An origin forgets what it told an island when that is restored. So from format 4 it seals a ceded zone only for an island that has had a seal of it since (`Subscriptions.isCededBefore`). The others wait until they hear of the move, or it is called off.
No message changed, and it works for an asker at 0.3. Checking a reply against `CededListings` lost, since a reply can overtake the list.
`MoveTest.norDoesARestoredPartialReplica` and the three tests after it show it. The first now also lets the origin hear of the new epoch, which real streams do and the post in memory did not.
The cost is that an island's first miss in a moving zone stays pending until it hears of the move, or for up to a heartbeat after the move is called off.

**What is open.** An old origin that has not heard of the move has nothing to tell, and one at 0.3, or a hub at 0.3, does not tell it (`restored-before-an-untold-move`).

**An independent check of the fix reports:** "Its script showed no older serial in 8 restores. I did not vary it."

**An independent check of the fix reports:** "A restored partial replica showed no older serial in 4 restores, one of which gave 2,842 older answers before the fix, and first misses were answered after a finished or called-off move, also at a real 0.3 island. A first miss can make the old origin send four heartbeats a second until it removes the zone, which is new."
