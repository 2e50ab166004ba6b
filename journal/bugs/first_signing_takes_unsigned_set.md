# A zone's first signing could leave a set unsigned

Script: `first_signing_takes_unsigned_set`. Found by the independent check of the fixes for repeated and abandoned requests.

**How it showed.** A host was appended to a signed file. `zone add` took it, and so did `zone load` of a zone that was not yet signed. The set was served with no signature.

**Cause.** `Signatures.check` passes over a first signing, and `zone add` has no such test.

**Fix.** `Signatures.checkWhole` walks the file at the gateway that receives it. It passes a zone with no DNSKEY, which nobody can validate, and the version that a move promised, which must be taken as it is.

**Cost.** One more reading of the file.

**Test.** `ZonesIT.aFirstSigningMustSignEverySet`.

## What an independent check then tried

An independent check added zones that BIND had signed with NSEC and with NSEC3 opt-out, with glue, a wildcard and a DNAME. Both were taken. The export of a served zone with one unsigned set was refused, even with `--force`.

## The same by `form` and by an update (W12)

Both still took an unsigned set. `form` now checks each file, except an export: that was served as it is, and `form` has no `--force`. The log checks the update that first gives a zone both a signed SOA and a key, in either order, and so does a load. That walks the zone once on the state loop, and stops at the first unsigned set. Tests: `LargeVerdictTest.anUpdateThatFirstSignsAZoneMustSignEverySetBothWays` and `FoundingIT.aSignedZoneWithAnUnsignedSetFoundsNothing`.

The export is still open: `FoundingIT.norDoesSuchAnExport` is expected to fail.
