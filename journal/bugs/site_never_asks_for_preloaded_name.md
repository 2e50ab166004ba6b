# A site never asks for a preloaded name

**Fixed.** Script: `site_never_asks_for_preloaded_name`. Found by an independent check of 0.5.0.

**How it showed.** A site preloaded a name of a site that it did not know yet. The name was never asked of its holder.

**Cause.** Only a ticket asked again, and a preload leaves none.

**Fix.** [A wanted name is a stored wish](../wanted-names.md).

**Test.** `WantedNamesTest.aNameThatNobodyCanBeAskedForYetIsAskedForLater`.

**Cost.** See that decision.

## What an independent check then tried

An independent check ran the script on real processes. The name was answered in the outage.
