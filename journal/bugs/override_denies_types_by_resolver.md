# An override's denial of other types leaked by way of the resolver

Script: `override_denies_types_by_resolver`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too.

**How it showed.** Earth overrode the address of a delegated name. Its resolver still had the real address, and got the override's NODATA for MX from the gateway. Mars then denied the MX record as fresh.

**Cause.** `OverrideFilter` compared only records, and an override also denies every other type.

**Fix.** A NODATA that carries the SOA which the gateway gives with an override's denial counts as that type's failure, if the name is overridden, delegated or outside every zone. That needs no memory of overrides that have ended. A NODATA without an SOA fails while the name is overridden.

**Test.** `OutsideTest.anOverridesDenialOfATypeStaysOnItsIslandAndARealOneDoesNot`.

**Cost.** Such a type keeps what was held and ages, or is unknown for a new name. Behind a resolver that strips SOAs, that is so for each type that an overridden name really lacks. Such a resolver's cached denial is believed again as soon as the override ends.

**Way not taken.** Failing every denial at an overridden name would make its real denials stale, also where the resolver never asks the gateway.

**An independent check reports:** "I reran its script (passes), tried an AAAA-only override behind BIND (held), and gave real zones a `localhost.` SOA, which found the regression localhost_soa_is_taken_for_override."
