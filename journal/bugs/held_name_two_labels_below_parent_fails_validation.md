# A held name two labels below its parent does not validate

**Fixed.** Script: `held_name_two_labels_below_parent_fails_validation`. Found by an independent check of 0.5.0.

**How it showed.** A validating resolver gave SERVFAIL in a blackout, for a name that the gateway answered.

**Cause.** Nothing fetched the label between the two zones.

**Fix.** `ProofNames` says which names a validator needs. The origin sends them along, and the island [asks for those that it lacks](../wanted-names.md).

**Test.** `WantedNamesTest.eachLabelUpToASignedZoneIsHeld`.

**Cost.** A few names a zone.

## What an independent check then tried

An independent check saw Unbound validate the name with the link down. A miss for an alias into such a zone was still one request.
