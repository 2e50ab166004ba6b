# After a hub is lost, its origin can keep history for good for an island behind it that was being upgraded

Script: `upgraded_bystander_holds_history`. Found by the independent check of the repairs.

**How it shows.** Earth and the hub Phobos run this version. Behind the hub, Tharsis is still at 0.3, and subscribes to nothing of Earth's. Phobos is restored from a backup, and Earth sends Tharsis a notice. Earth is then down for a while, as in a blackout, and Tharsis is upgraded meanwhile. Earth comes back and takes updates, and two months pass with all links up. Earth keeps all history of the zone for Tharsis for good, though that island never subscribed.

**Cause, from reading.** Tharsis ignored the notice while it ran 0.3. StandIns.review ends a guess only if it runs while the island is known to be of format 2 or 3. Here Earth hears of format 4 at once, and nothing sends the notice again.

It came with [the stand-ins for islands behind a lost hub](restored_hub_holds_history_for_old_bystander.md). They stay, since without them serials are skipped.

**Fix.** A stand-in notes that its notice left while the island's format was unknown. When that turns out to be 4, the same notice is sent once more.

**Test.** `HandoverTest.nothingIsKeptForABystanderThatIgnoredItsNoticeAndWasThenUpgraded`. Without the fix the stand-in stays.

**Cost.** One more short message to an island that had never written.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
