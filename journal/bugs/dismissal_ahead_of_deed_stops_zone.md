# A dismissal that overtakes the deed stops the zone

**Found by** the independent check of moves, with `checks/known/dismissal_ahead_of_deed_stops_zone.py`.

**How it showed.** A subscriber is away during a move, and is dismissed at the new island. Its link to that island returns first. It refuses the copy under `zone-stopped`, until `refill`.

**Cause.** `Control.Dismissed` waives only the zones that the island is known to have had when it comes, and is then forgotten. The deed comes later.

**Not mended. The plan:** keep the dismissal until the deed has come, and let the guard consult it.
