# Behind systemd-resolved, every outside name had an SOA

Found by the independent check of clients (`resolved_serves_made_up_soa`), on 47f2fd86d. ACME clients and `nsupdate` ask for an SOA to find a name's zone, and were told that the name is an apex.

**Cause.** A denial's [made-up SOA](../made-up-soas.md) stood at the name itself, also when SOA was the type denied. systemd-resolved searches every section for a record that matches its question.

**Fix.** For a question of type SOA or ANY it stands one label higher, as for DS. That holds for an overridden name too.

**Cost.** A BIND that forwards exactly that name now fails its SOA query, as it would behind a real resolver.

**Tests.** The rows for SOA and ANY in `OutsideDenialTest`, and `OverridesTest.anotherTypeIsDeniedWithAnSoaThatAResolverAccepts`.
