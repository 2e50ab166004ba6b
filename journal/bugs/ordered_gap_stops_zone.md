# A dismissal at 0.7 stops the subscriber's zone

**Found by** the independent check of moves, with `checks/known/ordered_gap_stops_zone.py`.

**How it showed.** An island is dismissed at an origin that is then upgraded, or at a hub that runs 0.7 (`--old-hub`). The zone outgrows its kept history. The island returns and refuses the copy under `zone-stopped`, until `refill`. So it did after `party remove` and `party add` (`--removed`).

**Cause.** The guard against skips learns of a dismissal only from `Control.Dismissed`, which 0.7 does not send.

**Not mended. The plan:** send it once after the switch for each stored dismissal. For the old hub, let the origin state an unknown break to an island whose hub runs 0.7.
