# A dismissal at 0.7 stops the subscriber's zone

**Found by** the independent check of moves, with `checks/mended/moves/ordered_gap_stops_zone.py`.

**How it showed.** An island is dismissed at an origin that is then upgraded, or at a hub that runs 0.7 (`--old-hub`). The zone outgrows its kept history. The island returns and refuses the copy under `zone-stopped`, until `refill`. So it did after `party remove` and `party add` (`--removed`).

**Cause.** The guard against skips learns of a dismissal only from `Control.Dismissed`, which 0.7 does not send.

**Fix.** At its first entry, an upgraded island sends `Control.Dismissed` to each island that it has dismissed and that has not come back, and to those behind it (`UnguardedPast`). A hub of this release appends an empty list of breaks to its copies, which sets it apart from one at 0.7. After a copy from a hub at 0.7, the origin's copy is taken under `serials-skipped`. An island that is added again is sent the message too.

**Cost.** One byte in a hub's message of copies. Behind a hub at 0.7, and until that hub's first copy after its upgrade, a gap is reported and not refused. Letting the origin state an unknown break was not tried, as no feed message tells it a hub's version.

**Test.** `UnsureGuardTest.aDismissalAtTheLastReleaseLetsTheCopyIn` and `aDismissalAtAHubOfTheLastReleaseLetsTheCopyIn`, and `SkipGuardTest.soDoesTheRemovalOfASubscriberThatIsAddedAgain`.
