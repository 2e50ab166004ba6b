# A preload during a move is forgotten

**Fixed.** Script: `preload_during_move_is_forgotten`. Found by an independent check of 0.5.0.

**How it showed.** A name was preloaded while its zone was between two islands. The name was never asked of its holder.

**Cause.** Only a ticket asked again, and a preload leaves none.

**Fix.** [A wanted name is a stored wish](../wanted-names.md).

**Test.** `WantedNamesTest.aNameThatNobodyCanBeAskedForYetIsAskedForLater`.

**Cost.** See that decision.

## What an independent check then tried

An independent check ran the script on real processes. The name was answered in the outage.
