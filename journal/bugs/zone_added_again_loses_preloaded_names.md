# A zone that is added again loses its held names

**Fixed.** Script: `zone_added_again_loses_preloaded_names`. Found by an independent check of 0.5.0.

**How it showed.** An origin's top zone was removed and added again. Its preloaded names missed in the next outage.

**Cause.** The reply that said that the zone was gone deleted the only rows that named them.

**Fix.** [A wanted name is a stored wish](../wanted-names.md).

**Test.** `WantedNamesTest.aNameComesBackWithItsZoneUnlessItWasDropped`.

**Cost.** See that decision.

## What an independent check then tried

An independent check removed and added a zone while it killed each of three gateways in turn, and each then had all 300 preloaded names. Fifty outside names came back after `resolver remove` and `resolver add`. A name that was overridden while its zone was replaced was forgotten (`override_loses_preloaded_name`).
