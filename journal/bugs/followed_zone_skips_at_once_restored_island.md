# A followed zone skips serials at a restored island

Script: `followed_zone_skips_at_once_restored_island`, in checks/mended. Found by the independent check of the fixes for primaries.

Subscribers skipped the serials that the primary gave during the move, and lost the earlier history, with no alarm. `Check.beginAsHandedOver` gave up at an island that was ever restored.

## A mend that was undone

5da60b4c began at the deed's serial if the deed was signed after the taker's restore. That compared two islands' clocks, and let a serial go back, so it was undone. `checks/mended/skewed_deed_takes_restored_island_back.py` shows that fault. A next attempt needs an order of events that no clock gives, such as the taker's epoch in the deed.

## What an independent check then tried

An independent check set the old island's clock 240 s ahead and restored the new island just after the move. It briefly served serial 1 again, after its lost life had served 4. With equal clocks it served only 4. The earlier code also served only 4.

## The mend that stayed

Two things were tangled: where the zone's history begins, and what the island's own hosts see. Only the second is at risk after a restore. So every island now begins at the deed's version, and one that was ever restored withholds the zone until the primary's newest serial is in. That takes one IXFR.

Naming the taker's epoch in the papers would have told whether a lost life can have had the zone. It needs new fields, which a giver at 0.6 does not write, and it would only spare that short wait.

**Test.** `FollowedMoveTest.norAreTheyAtARestoredIslandWhoseHostsSeeOnlyTheNewest`, also with an IXFR that breaks off half way. The script of the skewed clock passes unchanged.

**What stays.** A suffix arrives closed at such an island. If the operator opens it only after `primary add`, subscribers get the present version, as after any closure.

**A wrong guess.** After the mend the script still failed in about half its runs under load, and so did `moved_followed_zone_skips_serials`, also without the mend. We took it for a race in making the first copy. Tracing showed that Mars had every step. It had fetched the SOA before its first copy, so after the move a reply could reach its empty replica ahead of the next copy. `SerialGuard` then counted the earlier serials as reused, and the script's IXFR got the whole zone. Since a subscriber keeps its replica from one origin to the next, 7 runs of 7 have passed.
