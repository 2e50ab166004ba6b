# A restored island shows an old origin's copy of a zone that has moved

Script: `restored_replica_shows_old_origins_copy`. Found by the independent check of the operator's tools. **Open for partial replicas.**

**How it shows.** Tharsis holds a zone whole and is backed up. The zone moves from Earth to Luna, and Earth has yet to remove its copy. Tharsis shows Luna's serial 2 and is then restored. In about one restore of two it answers with serial 1, as fresh, for up to two seconds. 0.3.0 has it too.
By reading, it lasts for as long as the only island heard is an old origin that has not heard of the move.

**Cause, from reading.** An old origin lists a ceded zone like any other. `Heartbeats.confirmRestore` releases a feed's replicas at its first heartbeat, while the directory is still the backup's.

**Fix.** `CededListings`. From format 4 a bulletin ends with the numbers of the listed zones that have moved away, and hubs pass them on. A restored island keeps those replicas withheld, until it hears of the move or the move is undone.
The numbers are not signed, which lets a hub withhold a zone, as it could before. Version 0.3 reads past them.

**An option that lost.** The restored island could wait until it has read a neighbour's directory. That is a new wait for every replica after every restore.

**Test.** `replication.feed.MoveTest.aRestoredReplicaDoesNotShowAZoneThatItsOriginKnowsToHaveMoved`.

**Cost.** A few bytes in each heartbeat while a move is unfinished.

**What is open.** The old origin still answers requests for single names, and its reply confirms a restored partial replica (`restored-partial-of-a-moved-zone`, in the same class).
Two fixes were weighed by reading, and neither was tried. The restored island could check a reply against `CededListings`, but a reply can overtake the list. The old origin could hold all requests for a ceded zone, which changes every move for the sake of this one.
An old origin that has not heard of the move has nothing to tell, and one at 0.3, or a hub at 0.3, does not tell it (`restored-before-an-untold-move`).

**An independent check of the fix reports:** "Its script showed no older serial in 8 restores. I did not vary it."
