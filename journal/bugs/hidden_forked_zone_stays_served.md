# A zone that has forked stays served at other islands after its origin hides it, until they adopt

Script: `hidden_forked_zone_stays_served`. Found by the independent check of the fixes to restores and moves.

**How it shows.** Tharsis holds hr.earth. whole. The machine of Earth is put back to a snapshot that lacks one update of that zone, so it forks. Earth then hides hr.earth. All links are up. Tharsis takes the list without the zone, but sets the replica aside and goes on serving it. Version 0.3 drops it.

**Cause, from reading.** Heartbeats.letGo sets aside every forked zone that leaves the list, whether it was forgotten or hidden.

It came with [the fix that keeps a rolled-back origin's zone](rolled_back_origin_deletes_replica.md). That fix stays, since its bug deleted the only copy of a zone.

**Fix.** A list now says which zone numbers its origin has given out, as [for a forgotten partial replica](rollback-drops-partial.md). A forked zone that leaves the list and was not forgotten has been hidden or removed. It is kept and withheld. `zone export` reads it until the adoption, and `serve-stale` does not show it.

**Test.** `RollbackTest.aForkedZoneThatItsOriginHidesIsKeptButNotShown`, at a hub and behind it. Without the fix both go on showing the zone.

**Cost.** A list cannot tell hidden from removed, so a forked zone that is removed is withheld too. Its names miss until the adoption, and are not answered from the zone above. Behind a hub of 0.3 the numbers are unknown, and the zone stays served (`hidden-fork-behind-older-hub`, in `OlderIslandsTest`).

**Rejected.** Dropping the zone, as 0.3 does, deletes the only copy of the forgotten changes.

## What the independent checks tried

The independent check hid a forked zone and published it again. The replica stayed withheld (`forked_zone_published_again_stays_withheld`).
