# After a restore, an update that changes nothing in a signed zone is acknowledged with an older serial

Script: `held_signed_zone_acknowledges_older_serial`, in `checks/known/`. Found by the independent check of the fixes to restores and moves. **Open.** No fix has been tried yet.

**How it shows.** A signed zone is backed up at serial 1, shown at 5, and restored, so it is held back. A client then adds a record that the zone has already, as one does that registers itself again. The reply is 200 with serial 1, and the next lookup of that name misses.

**Cause, from reading.** UpdateSubject lets every update through to a zone that awaits its signer, also one that leaves it held back.
