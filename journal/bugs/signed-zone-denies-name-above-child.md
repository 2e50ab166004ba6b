# A signed zone denied a name above an undelegated zone

Left by [the fix for unsigned zones](name_above_child_zone_is_denied.md). It has no script or id.

**How it showed.** With DO, `north.earth.` got NXDOMAIN and its proof, while `lab.north.earth.` was answered. Most resolvers set DO, and may deny all that lies below such a name.

**Cause.** `Walk` kept the code that the zone's proof fits.

**Fix.** The name gets NODATA, with no NSEC or NSEC3 record. That record would deny the child too.

**Test.** `ProofsTest.aNameAboveAnUndelegatedZoneIsNotDeniedByCodeOrByProof`.

**Cost.** A validator cannot verify that reply, and fails the empty name. Only the zone's signer can do better, by adding the delegation.

## What an independent check then tried

An independent check asked a validating Unbound for undelegated children of a zone with NSEC3 opt-out. They resolved when Unbound was told that they are insecure. Otherwise they got SERVFAIL, where 0.5.0 gave NXDOMAIN for the deeper one.
