# A restored island shows an old origin's copy of a zone that has moved

Script: `restored_replica_shows_old_origins_copy`, in `checks/known/`. Found by the independent check of the operator's tools. **Open.**

**How it shows.** Tharsis holds a zone whole and is backed up. The zone moves from Earth to Luna, and Earth has yet to remove its copy. Tharsis shows Luna's serial 2 and is then restored. In about one restore of two it answers with serial 1, as fresh, for up to two seconds. 0.3.0 has it too.
By reading, it lasts for as long as the only island heard is an old origin that has not heard of the move.

**Cause, from reading.** An old origin lists a ceded zone like any other. `Heartbeats.confirmRestore` releases a feed's replicas at its first heartbeat, while the directory is still the backup's.

**No fix has been tried,** for lack of time. Two were weighed, and neither is small.

- The old origin could mark a ceded zone in its list. That changes a signed message which hubs relay and 0.3 islands read, and does not help where the old origin has not heard of the move.
- The restored island could wait until it has read a neighbour's directory. That is a new wait for every replica after every restore, and needs a rule for older neighbours.

**An independent check reports:** "I ran its script once, and it still fails as stated (36 older answers)."
