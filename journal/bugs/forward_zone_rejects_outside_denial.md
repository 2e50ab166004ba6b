# BIND turned the denial of an outside name into SERVFAIL

Script: `forward_zone_rejects_outside_denial`.

**How it showed.** A site's BIND forwarded `shop.example` to a gateway that had a resolver for `.`. For a type that a name lacked, BIND logged "Name . (SOA) not subdomain of zone" and failed.

**Cause.** The denial carried the made-up SOA of `.`, which is above the forwarded domain.

| option | why not |
|---|---|
| no SOA in the authority section | Nobody could cache the denial (RFC 2308). |
| store the real zone's SOA with each name | It adds stored data and link bytes, and still fails where the forwarded domain is narrower than the real zone. |
| **the made-up SOA at the denied name** | Chosen. It lies inside every domain that can forward the name. An override's denial already had this form. |

A DS set is the parent's, and a resolver takes an SOA at the name itself for the child's reply. So for DS the owner is the name above. The zone's own SOA moves to the additional section, so the reply still states its zone and serial.

That SOA later [misled dnsmasq](../made-up-soas.md).

**Test.** `OutsideDenialTest`. Without the fix each denial has the SOA of `.`.

**Cost.** Such a denial is one SOA longer, about 35 bytes. Every denial compares its SOA's first name with a constant, and allocates nothing.
