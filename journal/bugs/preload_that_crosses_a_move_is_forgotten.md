# A preload that crosses a move is forgotten

**Fixed.** Script: `preload_that_crosses_a_move_is_forgotten`. Found by an independent check of 0.5.0.

**How it showed.** A preload was sent to an island that had given the zone away. The name was never asked of its holder.

**Cause.** Only a ticket asked again, and a preload leaves none.

**Fix.** [A wanted name is a stored wish](../wanted-names.md).

**Test.** `WantedNamesTest.aPreloadThatCrossesAMoveIsAskedOfItsNewHolder`.

**Cost.** See that decision.

## What an independent check then tried

An independent check ran the script on real processes. The name was answered in the outage.
