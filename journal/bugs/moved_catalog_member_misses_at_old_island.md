# A catalog's member could not leave its old island

Script: `moved_catalog_member_misses_at_old_island`. Found by the independent check of the connectors.

**How it showed.** After a move the old island kept its copy, and its hosts missed the zone. `primary remove --drop` and `zone remove` were refused. After a move back it resolved nowhere.

**Cause.** A zone from a primary ignored the new island's receipt and waited for an order, and no order could name a member.

**Fix.** On the receipt a member is dropped, and becomes one that its catalog lists and may not add. So it is followed again if the suffix returns.
`primary remove` does the same for a member that has moved, and `zone-moved` names that order. A zone that an operator follows by name still waits for it, so that the documented step does not begin to fail.

**Tests.** In `FollowedMoveTest`: `aCatalogsMemberMovesThereAndBackWithNoOrderAtTheOldIsland` and `aMemberThatLunaHasInAnotherVersionGoesOnTheOrderThatTheAlarmNames`.

The script first waited for both alarms of the move back, which now ends by itself before they are seen. It also goes on once the new island follows the zone.

**Cost.** The old island raises `catalog-member-ignored` while its catalog lists the zone, as for any member under another island's suffix.

## What an independent check then tried

An independent check moved a member there, back and there again between two islands that followed its catalog, with no order but the deeds. Each time it resolved on all three islands, and only `catalog-member-ignored` was left at the old one.
