# A zone that is added again loses its held names

**Fixed.** Script: `zone_added_again_loses_preloaded_names`. Found by an independent check of 0.5.0.

**How it showed.** An origin's top zone was removed and added again. Its preloaded names missed in the next outage.

**Cause.** The reply that said that the zone was gone deleted the only rows that named them.

**Fix.** [A wanted name is a stored wish](../wanted-names.md).

**Test.** `WantedNamesTest.aNameComesBackWithItsZoneUnlessItWasDropped`.

**Cost.** See that decision.
