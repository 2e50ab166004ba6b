# Leads on feeds, moves and the directory

These came from reading 0.5.0, and from a record of its clients.

| lead | what came of it |
|---|---|
| The built-in zones stand in under a root that only a reply told of. | `UnknownCuts` covers it, as `LocalZonesTest` shows. |
| A large plan or a rotation never reaches a party behind a former site. | [Mended with the joins.](bugs/island_behind_former_site_misses_joins.md) `JoinsTest` draws both, for islands but not for relays. |
| A site misses the names under the suffix of a removed site that it never knew. | True, and [mended](bugs/returned-suffix-misses-at-a-site.md). |
| A briefing that is read again puts back an ended link. | True, and [mended](bugs/old-briefing-revives-link.md). |
| The first miss between two new sites had no answer for 15 s. | Seen once in nine tries. It was not tried again. |
| A DNAME is given twice. | [Mended.](bugs/dname_is_given_twice.md) |
| A partial replica shows two contents at one serial. | KW14 is [mended](bugs/partial_replica_shows_two_zones_at_one_serial.md). The case of a `rewind` is in the README's known issues. |
| A move to a restored island does not end by itself. | True by reading, when the papers come first: the raised serial changes the digest, so no receipt goes. M5 promises that the copy is kept after a restore, so it was left. |
| A `refill` makes a hub drop the zone. | Not repeated by `CutsTest.aRefillAtAHubKeepsTheZoneThatItHoldsForAnAbsentIsland`. A hub now keeps the zones of an island that goes round it. |
| HTTP starves on a returning gateway, and misses are refused as a majority returns. | Not tried. Both judge time, on one core. |
| A miss that is passed to a peer is refused while the peer holds it. | [Mended.](bugs/passed_miss_is_refused_while_held.md) |
| Nobody fetches the new target of a preloaded alias. | [Mended.](bugs/moved_alias_elsewhere_is_not_followed.md) |
| A parent's keys are missing after its `unsubscribe`. | [Mended for the zone's own names.](bugs/kept_signed_names_lose_their_keys.md) The case of a child's name was not tried. |
| A ticket whose own alias is pointed at a held name waits for the audit. | True, and open: behind 5,000 tickets it is still pending after 5 s. Tickets are kept by the name that they await, so an edit of the alias cannot find them. `CutsTest.aTicketIsAnsweredOnceItsOwnAliasPointsAtAHeldName` is expected to fail. |
