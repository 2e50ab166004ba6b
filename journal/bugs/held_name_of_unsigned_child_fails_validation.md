# A held name of an unsigned child does not validate

**Fixed.** Script: `held_name_of_unsigned_child_fails_validation`. Found by an independent check of 0.5.0.

**How it showed.** A validating resolver gave SERVFAIL in a blackout, for a name that the gateway answered.

**Cause.** Nothing fetched the parent's proof that the child has no DS set.

**Fix.** `ProofNames` says which names a validator needs. The origin sends them along, and the island [asks for those that it lacks](../wanted-names.md).

**Test.** `WantedNamesTest.eachLabelUpToASignedZoneIsHeld`.

**Cost.** A few names a zone.

## What an independent check then tried

An independent check saw Unbound answer the name with the link down. A miss in such a zone was still one request, and its reply was about 400 bytes longer than with 0.5.0.
