# systemd-resolved, and names below a delegation

## Making it downgrade

With `DNSSEC=allow-downgrade`, systemd-resolved 252 failed every name: it asks for each parent's DS set, and takes an unsigned denial for forgery. We put a proxy between it and a gateway, and tried replies to those DS queries.

| reply | result |
|---|---|
| DO left clear on all replies | Every name fails. Its source has a check for this, and we shipped the change on that reading before trying it. The check never fired. |
| SERVFAIL or FORMERR | Every name fails. It logs a downgrade, and returns to the level that it had verified. |
| no SOA | Every name fails. |
| an unsigned record of the root added | The first lookup fails, and later ones work. |
| no OPT record | Every lookup is right, the first too. |

So a denial of a DS set, asked with DO, has no OPT record. That host then asks without EDNS, and gets large answers over TCP.

Outside names still failed, since their DS sets are not fetched and got SERVFAIL. Our first guess, the same SERVFAIL without OPT, failed 10 lookups of 10: its debug log shows that it retries a SERVFAIL with fewer features, and so never counts the missing OPT.
NODATA would deny a set that may exist. REFUSED without OPT claims nothing, and all 10 lookups were right, the first too. A denial that a signed parent [proves](dnssec-proofs.md) keeps its OPT.

## Referrals

A stub reads a referral as "no such data". Clearing RA would help glibc alone (see [search lists](search-lists.md)), so with RD set the referral now comes as SERVFAIL. Where the delegating island has a resolver for the root, the
name is fetched from it. Its NXDOMAIN is not passed on, since a public resolver denies everything under a private suffix. Another island's resolver is never asked: it cannot reach those servers, and would learn the name.

## Overrides

A hidden zone at the remote name would have needed no new code in lookups, but it hides the whole subtree, cannot be an alias, and collides with a zone that the origin adds there later. Overrides are single names in a zone of their own, at
the cost of one more probe of the zone list in each lookup.
