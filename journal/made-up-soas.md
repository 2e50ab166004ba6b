# The SOA in a denial of an outside or overridden name

## The problem

A resolver's zone has one made-up SOA, at its apex. BIND [rejects that](bugs/forward_zone_rejects_outside_denial.md) when it forwards a narrower domain, so 0.6 showed a copy at the denied name.

Since 2.90, dnsmasq caches the SOA of a denial as a record of its own. So it took the denied name to exist, and turned NXDOMAIN into NOERROR from the second query on. It also answered SOA queries with the made-up record.
`dnsmasq_turns_outside_denial_into_nodata` asks 17 questions through dnsmasq, Unbound and BIND. In front of a gateway of 0.6, dnsmasq got 8 wrong, and the others none.

## Options

| option | result |
|---|---|
| The SOA at the zone's apex. | Right for dnsmasq. BIND gives SERVFAIL. |
| The SOA at the name above. | The name above may be absent too, and dnsmasq then says that it exists. NODATA still shows a false zone. |
| Keep the real zone's name in the verdict, and show the made-up SOA there. | This was the first guess. dnsmasq would still answer that zone's SOA query with the made-up record. It needs a second rule for names from an island of 0.6, and for resolvers that deny with no SOA. BIND would fail for a domain narrower than the real zone. |
| Keep the real SOA whole. | Each name would hold its own old serial, so a host would see serials go back. Each change of a busy zone would cross the link once for each name. A gateway could also no longer tell [its own denial](bugs/resolver_confirms_gateways_own_answer.md) when a resolver hands it back. |
| No SOA. | Right in every cache, but that same sign is lost, and an echoed name would confirm itself. |
| **A made-up SOA has the TTL 0, and lies above an absent name.** | Chosen. No cache keeps it, BIND accepts it, and the sign stays. Nothing stored or sent changes. |

All 17 answers are now right through the three forwarders, on the resolver's island and on another. They are also right on an island of 0.7 whose origin runs 0.6.

## What it costs

Forwarders no longer cache these denials, so each comes to the gateway, which is on the same site. A denial that has the SOA at the zone's own apex is still cached.

With `min-cache-ttl=60`, dnsmasq keeps the SOA against its TTL. It then got 6 of the 17 wrong: five SOA queries, and the absent parent of an absent name. The denied name itself stayed NXDOMAIN. Only the options that lose the sign or fail BIND would end that.

BIND gives SERVFAIL in place of NXDOMAIN if the forwarded domain itself does not exist. By its rule, it would with a real resolver too.

A query without DO [now gets the apex's SOA](bugs/dnsmasq_with_least_ttl_serves_made_up_soa.md), which ends that for ordinary hosts.

## Overrides

An override's denial made up an SOA with the serial 1 wherever the zone around it was a resolver's, or could not answer. If the name was that zone's apex, hosts saw its serial go from 6 to 1 (`override_at_resolvers_apex_lowers_serial`).

At the apex of a resolver's zone or a built-in one, the denial now has the zone's own SOA. At an apex that is withheld or not yet held, no serial is safe, so it has none. A made-up one at any other name has the TTL 0.

The first version gave a built-in zone's SOA below its apex too. An independent check found that a BIND which forwards `site.internal.` then fails an overridden name's AAAA, as it did not with 0.6.

## Tests

`OutsideDenialTest` and `OverridesTest`.
