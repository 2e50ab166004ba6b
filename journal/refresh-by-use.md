# Refreshing outside names by use

Every outside name was looked up again by its TTL, 14 queries each time, for the 45 days until it was dropped. Names at a CDN change at nearly every look, and each change crossed the link.
So 2,000 names that were asked for once could cost 2.7 GB a month.

## Who knows that a name is used

Only the island whose hosts ask. The island with the resolver knew just that it was subscribed.

| option | why not, or what it costs |
|---|---|
| drop idle names sooner | They would be missing in the next blackout, which is what holding them is for. Not built. |
| keep the held addresses when a reply has other ones | It saves the pushes, but shows as fresh an address that nobody confirmed. Not built. |
| tell the origin when a name turns idle, and when it is used again | The fewest messages, but both ends store a flag for each name, and must agree on it after a restore. Not built. |
| report each name in use once an hour | Chosen. Nothing is stored, and a lost report only delays a refresh. |

The report is the existing request to follow a name, which costs the name's length and two bytes. Reports are not made while the link is away, or they would pile up.
That is why the pause grows with the idle time, to a quarter of it, and does not jump to its limit: after a daily gap of 16 hours, a name in use is at most 3.5 hours old, where it would be 12.

The lookup path already set one bit for each name and day. It now tests an hourly bit in its place, and sets both only when that one is new, so it still reads one word.
A search of the outside names for set bits runs in the background, and only when some bit is new.

No verdict carries a new age. A zone was already as old as its oldest name, so an idle name's age is true, and that of a name in use reads too high.

## Measured

Two gateways as processes, at 500 times real speed, with a link of 0.3 s. The resolver gave each of 100 names four new addresses at every look. These are counts from one run each, with the default settings.

| | queries, day 1 | day 2 | link bytes, day 1 | day 2 |
|---|---|---|---|---|
| before, names asked for once | 371,476 | 372,808 | 4.30 MB | 3.71 MB |
| after, names asked for once | 61,362 | 4,718 | 1.49 MB | 0.46 MB |
| after, names in steady use | 371,742 | 373,800 | 4.14 MB | 3.95 MB |
| after, no names | 0 | 0 | 0.12 MB | 0.12 MB |

On the second day the queries fell 79 times, and the bytes only 8 times. We had expected them to fall alike. Changes that are spread out no longer share a message, which probably accounts for most of that; it was not traced.
Names in use cost what they did: the reports are lost in the spread between days. Each look still asks for all 14 types, since a time for each type would take 14 times the memory.

## Pacing

32 names at once, with 13 further types each, put 416 queries at a dnsmasq that takes 150. Each refusal then repeated all of its name's types.
One shared window would let names that hang starve the sound ones, so new, sound and failing names have 80, 32 and 16. The sound replies of a look are kept until the name is due, and the name then counts from the oldest of them.
`own_burst_loses_types_at_dnsmasq` now has all 300 names whole, in a run of 36 s. The price is a limit on refreshing: 32 queries for each of the resolver's round trips, or 45 names a second at 50 ms.

With most names idle, one broken name's retries come five in a row, which raises `resolver-failing`. So the third failure makes the last sound name due.

## An alias that moves

The resolver's reply to the alias has the new target's address, but none of its other types, so it cannot stand for the target. The target is fetched as a name of its own, and the look waits up to 15 s for it.
Looking at the alias again afterwards would never end at a CDN that names another target each time. While the target fails, the old alias stays and ages.

## A second address

Any failure at the first address tries the second, since a resolver that has lost its uplink replies SERVFAIL. Only silence changes their order, because it costs 7 s a query.
Staying with the second for good would let a second primary that lags confirm an old serial for ever, so one request a minute tries the first.
