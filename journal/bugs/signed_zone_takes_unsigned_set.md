# A signed zone took an unsigned set

Script: `signed_zone_takes_unsigned_set`. Found by the independent check of the clients.

**How it showed.** A host that was appended to a signed file was loaded, and served with no signature.

**Cause.** `Signatures` looked only for old signatures that stayed.

**Fix.** In a zone that is signed before and after, each set that changes or loses a signature must have one, but for delegations and glue. A large transaction notes such sets, and judges them at its end, as a later piece may bring the delegation.

**Test.** `LargeVerdictTest.aSignedZoneTakesNoUnsignedSetButDelegationsAndGlue`.

**Cost.** A passing row for each name of glue in a large change of a signed zone.
