# Names from a recursive resolver

## A verdict for all types, from a server that answers one

A partial replica holds one verdict for each name, and denies any type that the verdict lacks. A resolver cannot list a
name's types: its reply to ANY is whatever it has cached, or a stub. Storing the reply for A alone would deny the name's
MX, and mail would bounce on a false NODATA.

None of these was measured against the others. The choice follows from the link: a round trip costs up to 44 minutes, and a
query to a nearby resolver costs almost nothing.

| option | cost |
|---|---|
| make the type part of a miss | one more round trip for each type; a host that asks for A, AAAA and HTTPS needs three requests, and preloading must guess types. Tickets, requests and subscriptions would all need a second kind of key |
| fetch a fixed list of types, and deny the rest | false denials |
| fetch a list, and record in the verdict which types were answered | 14 queries for each look at an ordinary name. Other types get an error, not an answer |

We took the last. The list is one record of meta type 200, which no zone can hold, so the table, the link and the disk
carry it unchanged, and only the lookup knows of it. It is for each name, not each zone, because some servers drop queries
for types that they do not know. Such a name still gets its addresses.

## TTLs

A resolver's TTLs count down, so storing them would make every refresh a change, and push it to every holder. Records
are stored with the floor as their TTL, and the real one sets only the leader's timer. An unchanged name then costs no log
entry and no link bytes: in `OutsideTest`, ten refreshes leave the serial as it was.

## Age

Age belongs to a zone, but here each name is confirmed by itself.

- Running the age from the resolver's last good reply would serve a name that had failed for weeks as fresh.
- Running it from the oldest failure lets one broken domain mark every outside name stale.
- Dropping names that fail would empty the zone when the resolver's own uplink is down, just when it is needed.

So the age runs from the oldest failure, and a name is dropped only when it has failed for half the bound *and* another
name has succeeded since its last attempt.

## A wrong guess

We expected the zone to need nothing from the feeds, since replies create partial replicas by themselves. But an island that
follows its origin's zone list refuses names in no listed zone, and the list held only whole zones. The zone is now listed,
with a mark that keeps anyone from waiting for a full copy.
