# A secondary mixed two histories of a followed zone after a restore

Script: `secondary_mixes_after_restore_with_primary`. Found by the independent check of connectors and orders.

**How it showed.** An island and its primary were restored from the same night, and the primary counted through its old serials. A secondary at one of them was sent the steps of the new history.

**Cause.** Only the zones that an island numbers were doubted after a restore, and told serials of the others were ignored.

**Fix.** Followed zones come under [the same rule](secondary-before-a-neighbour.md): each secondary takes the whole zone once. From format 4, serials up to a told one always give the whole zone.

**Tests.** `EarlierLifeTest.aFollowedZoneLeapsOnceWhenARestoredIslandTakesItOver` and `aFollowedZoneIsTakenOverPastTheSerialThatANeighbourHolds`.

**Cost.** At an island that was ever restored, each secondary takes each followed zone whole once from each gateway, and again after that restarts.

**What is open.** That rule's limit holds here too: past every told serial, the second of two secondaries with one address and key is sent steps (`secondaries-share-an-address-past-the-leap`).

**An independent check of the fix reports:** "I reran the script once, and it passes."
