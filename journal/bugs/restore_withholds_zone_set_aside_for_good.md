# A replica that was kept after its origin's rollback cannot be read or exported once its own island is restored

Script: `restore_withholds_zone_set_aside_for_good`. Found by the independent check of the fixes to restores and moves.

**How it shows.** Earth goes back to a snapshot from before it added late.earth., so Tharsis sets its replica aside, which is now the only copy. Tharsis is backed up and restored. The operator orders `serve-stale earth`, and later, with the link up, `rewind` and `zone export`. The zone stays withheld, and its export is refused. Only an adoption ends that, and it deletes the zone.

**Cause, from reading.** FeedFounding.restored withholds every whole replica, but Replicas.serveStale releases only those with a holding.

It came with [the fix that keeps a rolled-back origin's zone](rolled_back_origin_deletes_replica.md). Before that, the zone was deleted.

**Fix.** In format 4 `serve-stale` shows every replica of that origin which is still withheld. Reading showed two more ways into the same trap: a forked zone that is still listed was not released either, and the order was refused once the origin had been heard.

**Test.** `RollbackTest.forkedZonesCanBeServedStaleAfterARestore`, with the origin heard and unheard. Without the fix the zones stay withheld, or the order is refused.

**Cost.** None was seen.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
