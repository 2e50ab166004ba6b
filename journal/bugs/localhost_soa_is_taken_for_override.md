# A real SOA that named `localhost.` was taken for an override's

Script: `localhost_soa_is_taken_for_override`. Found by the independent check of the resolver's fixes. [One of them](override_denies_types_by_resolver.md) had caused it.

**How it showed.** At the apex of an outside zone made from Debian's template, no denial of a type was believed, though the island had no override.

**Cause.** `OverrideFilter.mayDeny` knew the gateway's made-up SOA by its owner and server alone.

**Fix.** For an outside name, such an SOA counts only while the name is overridden.

**Test.** `OutsideTest.aRealSoaThatLooksLikeTheGatewaysIsBelieved`.

**Cost.** A resolver that forwards an outside name to the gateway is believed again once the override ends, for the denial's TTL.

**An independent check reports:** "I reran the finder's script once, and it passed."

**An independent check of the fix reports:** "On one island behind real Unbound and BIND, a zone with Debian's localhost SOA gave NODATA at its apex and below, followed the removal of its MX, and was right during and after an override. No second island was asked."
