# A whole signed child does not validate

**Fixed.** Script: `whole_signed_child_fails_validation`. Found by an independent check of 0.5.0.

**How it showed.** A validating resolver gave SERVFAIL in a blackout, for a name that the gateway answered.

**Cause.** Nothing fetched the parent's keys and the DS set of a zone that came by a feed.

**Fix.** `ProofNames` says which names a validator needs. The origin sends them along, and the island [asks for those that it lacks](../wanted-names.md).

**Test.** `WantedNamesTest.eachLabelUpToASignedZoneIsHeld`.

**Cost.** A few names a zone.

## What an independent check then tried

An independent check saw Unbound validate the zone with the link down. On three gateways, `names drop .` was followed by one request, which brought back the cut and the parent's keys. The link then carried nothing for the ten seconds that it was watched.
