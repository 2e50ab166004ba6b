# A zone that its old origin removed before it had heard of the move was denied

`removed-before-the-move`. Found while [mending denials in a move](zone_above_denies_moving_zone.md). **Half is open.**

**How it showed.** Earth took Luna's suffix while it was cut off, and Luna removed the zone. Mars heard of the removal and gave REFUSED. It then heard of the move, and gave NXDOMAIN from the zone above.

**Cause.** Only zones that the old origin still listed, or had marked as moved, were awaited.

**Fix.** The suffix itself is awaited too whenever it changes hands. That ends when the new owner lists a zone there, or ten minutes later by its heartbeats.

**Test.** `MovingZoneTest.anIslandThatHearsOfTheMoveAfterAnUnmarkedRemovalDoesNotDenyTheZone`. Without the fix it meets NXDOMAIN.

**Cost.** For those ten minutes a name under the suffix that is in no zone misses. Every island follows the new owner's zone list.

**What has no fix.** Until it hears of the move, an island gives REFUSED. Take two histories: in one Luna deletes its zone for good, and in the other Earth has also ordered a move, behind a blackout of any length.
Luna and Mars get the same messages in both. A miss in the second is a miss in the first, so no `zone remove` would take effect, even at its own island, until every party that may give the order had been heard from.
An island needs nothing outside itself, so we did not do that. `simulation.KnownBugsTest.aZoneIsNotDeniedThoughItsOldOriginRemovesItBeforeItHearsOfTheMove` shows this half.

## What the independent checks tried

The independent check took back a suffix with no zone from an island that was cut off. It found that the wait lasted until that island was heard, not ten minutes, and blanked names of the new owner's own zone (`unused_suffix_taken_back_blanks_own_names`). It saw no fix for the REFUSED.

## With deeds

It is KW27, and `CutsTest.aZoneThatIsRemovedBeforeItsHolderHearsTheOfferIsNotDenied` is expected to fail. The holder in it has had no message since the offer, so the argument above stands.

The one choice left is for the papers to promise removed zones too. That would not help this test, whose denial comes before any deed. The names would miss again after they had been denied, until the taker's operator gave up each zone that was ever removed on purpose. It was not built.
