# A zone that has forked stays served at other islands after its origin hides it, until they adopt

Script: `hidden_forked_zone_stays_served`, in `checks/known/`. Found by the independent check of the fixes to restores and moves. **Open.** No fix has been tried yet.

**How it shows.** Tharsis holds hr.earth. whole. The machine of Earth is put back to a snapshot that lacks one update of that zone, so it forks. Earth then hides hr.earth. All links are up. Tharsis takes the list without the zone, but sets the replica aside and goes on serving it. Version 0.3 drops it.

**Cause, from reading.** Heartbeats.letGo sets aside every forked zone that leaves the list, whether it was forgotten or hidden.

It came with [the fix that keeps a rolled-back origin's zone](rolled_back_origin_deletes_replica.md). That fix stays, since its bug deleted the only copy of a zone.
