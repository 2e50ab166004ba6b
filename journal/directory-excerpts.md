# A site hears only what concerns it

Every site heard of every join, at 1.1 to 2.4 kB on each link, and so held the whole directory. A site's key rotation asked all 2,000 others, and waited for the last ship.
The simulated day of 2,000 sites needed a heap of 40 GB, and had never finished.

The hard part is not to send less. A gateway refuses a name under no known suffix, and a zone above denies it, so a site that has not been told of a join would give a wrong answer.

## Where an unknown site's names miss

| option | verdict |
|---|---|
| every site gets each suffix, and only keys and links are left out | A datagram and its acknowledgement on every link for each join, and 2,000 claims at each site. |
| every unknown name misses | `www.example.com.` would get a ticket where it must be refused. |
| unknown names miss under the sites' common parent | Taken where nobody holds that parent. It is an *area*. |
| the same where headquarters holds the parent | `www.fleet.` in a whole replica would miss in a blackout. |
| the holder's zone list | Taken there. It already marked every suffix that lies below its own, and a name on which list and directory disagree already missed. Such a miss now also asks. |

A site whose names would do neither, such as `shop17.` with no holder of the root, is told to all. `FleetIndex` has the one rule.

Three holes were found by reading, before any test. A catch-all's holder makes a gateway deny `10.in-addr.arpa.` by itself, even before its list has come, so such a parent is an area until then.
An origin's reply that a name is elsewhere ended the ticket if the asker knew no better, so the asker now waits for the directory's answer. And a local zone over an area would have denied other sites' names, so it brings those sites.

## How a site is told

| option | verdict |
|---|---|
| filter the log for each site | A site that learns of another later needs statements from before its position, and their keys may be retired. Founders are in no statement at all. |
| compare digests of each site's view | A local order makes them differ for good. |
| the present entries, as an item in the log | Taken. Headquarters is an authority, so its word is enough, and the log gives order and repeats. |

A site's wish is an item in its own log. After a restore at either end the logs are read again, so headquarters learns anew who knows whom, with no new message or timer.
Only a deed still goes to its taker as a statement, since that has the papers.

**What would have been lost.** A restored headquarters got its forgotten joins back from any site, and would now have denied those sites' names from its own zone. The first plan was to let three sites hear everything.
Their rotations would then have asked, and so introduced them to, every site. They now store the statements unread.

A flood of unknown names, or a site that everybody asks for, would make wishes grow without end. Forgetting the oldest would strand tickets. Past 256 a site gets the whole directory, as before.

## Figures

These are from `bench/fleet-day --simulate`, whose bytes are exact.

| | before | after |
|---|---|---|
| bytes to another site for a join, where nobody holds the parent | about 1,100 both ways | 0 |
| the same where headquarters holds it | 2,355 | under 600 |
| live heap with 2,000 sites | over 28 GB | 6.1 GB |

The three sites that keep deposits pay as before. A first miss for another site's name takes one more round trip, and a mistyped name in an area gets a ticket before it is refused.

## Not done

- A site never forgets another, and one that was upgraded keeps the whole directory.
- With two headquarters, each one's sites know all of the other's.
- Headquarters' own rotation concerns every site, and still waits for all.
- The seeded federations have too few islands to hold an excerpt. `ExcerptTest` has its own seeded story, with joins, cuts, rotations and killed leaders.
