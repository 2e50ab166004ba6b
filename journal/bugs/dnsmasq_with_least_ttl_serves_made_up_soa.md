# dnsmasq with a least TTL served a made-up SOA (J13)

Script: `dnsmasq_with_least_ttl_serves_made_up_soa`. Found while [made-up SOAs](../made-up-soas.md) were designed. **Partly open.**

**Cause.** A denial showed its SOA at or just above the name, so that BIND accepts it. With `min-cache-ttl`, dnsmasq keeps that against its TTL of 0, and takes it for a record of that name.

**Fix.** BIND sets DO on every query, and dnsmasq only passes on its client's flags. So a query without DO gets the SOA at the resolver's apex, where it is true. The TTL is still 0, and an echo is still known by it.

**Cost.** A BIND that forwards a narrower domain with EDNS turned off gives SERVFAIL for denials again.

**What is left.** A query with DO that passes through such a dnsmasq, and the denial of a type at an overridden outside name. The first has the bytes of BIND's query.

**Test.** `OutsideDenialTest.theSoaIsAsLowAsARealOneCouldBeAndNoCacheKeepsAFalseOne`.
