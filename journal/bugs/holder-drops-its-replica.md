# A subscriber that held the suffix for a while skipped serials

Found by seeds 81000114, 81000139, 81000264 and 81000463, as soon as the simulation judged the holder too. They were 4 of 62 seeds, most of which had many moves.

**Cause.** A subscriber that was given the suffix dropped its replica, to make way for the export. If it passed the suffix on instead, only the next holder's first copy could bring that version back. When the zone had moved again by then, the tails were of no use. Without papers it also dropped the replica before it had fetched them.

**Fix.** The replica stays parked while the zone is awaited, and `zone add` or `primary add` replaces it.

**A fault of the first fix.** `moved_followed_zone_skips_serials.py` then failed: `primary add` took the parked replica for the zone's first copy. That order now drops the replica, and `FollowedMoveTest` has the case. `zone remove` of the awaited zone was refused for the same reason, which `subscriber_cannot_give_up_awaited_zone.py` shows.

**Cost.** Its memory, until then. `resolver add` at that apex needs the awaited zone to be given up first.

**Test.** `OddMovesTest.aSubscriberThatPassesTheSuffixOnKeepsItsReplica`.
