# A signed zone took an unsigned set

Script: `signed_zone_takes_unsigned_set`. Found by the independent check of the clients.

**How it showed.** A host that was appended to a signed file was loaded, and served with no signature.

**Cause.** `Signatures` looked only for old signatures that stayed.

**Fix.** In a zone that is signed before and after, each set that changes or loses a signature must have one, but for delegations and glue. A large transaction notes such sets, and judges them at its end, as a later piece may bring the delegation.

**Test.** `LargeVerdictTest.aSignedZoneTakesNoUnsignedSetButDelegationsAndGlue`.

**Cost.** A passing row for each name of glue in a large change of a signed zone.

## What an independent check then tried

An independent check signed zones of 33 and 14,005 names again and again with BIND's and ldns's signers, using NSEC, NSEC3, opt-out and ZONEMD, while delegations, glue and hidden names came and went. No sound zone was refused, and an appended host was refused at both sizes. `zone add`, and the load that first signs a zone, still take an unsigned set (`first_signing_takes_unsigned_set`).
