# A dismissal that overtakes the deed stops the zone

**Found by** the independent check of moves, with `checks/mended/moves/dismissal_ahead_of_deed_stops_zone.py`.

**How it showed.** A subscriber is away during a move, and is dismissed at the new island. Its link to that island returns first. It refuses the copy under `zone-stopped`, until `refill`.

**Cause.** `Control.Dismissed` waives only the zones that the island is known to have had when it comes, and is then forgotten. The deed comes later.

**Fix.** An island remembers the origins whose feeds it was dismissed from. If a zone has moved by way of one of them since its mark, the copy is taken under `serials-skipped`.

**Cost.** At first that memory [had no end](old-waiver.md). A waiver for every replica would have needed a row for each.

**Test.** `UnsureGuardTest.aDismissalAheadOfTheDeedLetsTheCopyIn`.
