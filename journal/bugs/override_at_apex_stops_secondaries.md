# An override at a zone's apex stopped its secondaries

Script: `override_at_apex_stops_secondaries`. Found by the check of existing DNS servers.

**How it showed.** The apex of a zone was given another address. The gateway then denied its SOA, and BIND and Knot never asked for a transfer again.

**Cause.** An override denies all of its name's other types.

**Fix.** A zone that is held whole answers for the SOA and NS sets at its apex. An override can have neither type. Refusing such overrides would have left the stored ones, and a web site's address is often at the apex.
Commands follow the new rule from format 4.

**Test.** `OverridesTest.anOverriddenApexKeepsItsSoaAndItsServers`. Without the fix the answer is empty.

**Cost.** None.

## What the independent checks tried

The independent check overrode an apex with an address, in a half-upgraded island, and with an alias. Upgraded gateways gave the zone's SOA in both cases, and with the alias its NS set was checked too.
