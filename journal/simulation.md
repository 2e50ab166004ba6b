# Simulating whole federations

Each part had a seeded test of its own, against stand-ins for its neighbours. Nothing had run the parts
together under faults. [The simulation](../checks/README.md#the-simulation) does, and found thirteen faults while it was written, nearly all between
two parts or two faults. [The campaign](#the-campaign) and a review of the checks found more.

## Faults found

A seed replays only on the code that it ran on, and these ran on working copies between commits. So each fault
is pinned by a short scripted test, not by its seed. Each story in `WorldTest` was run against the code without its
fix, and failed there.

| | seeds | invariant | cause | fix | pinned by |
|---|---|---|---|---|---|
| 1 | 10716 | progress | A removed node crashed while catching up to be added again. Its log held its removal, MicroRaft counted its own vote all the same, and it led with 188 entries when 252 were committed. The island stopped for good. The known guard covered only a leader that removes itself. | Ballots are dropped while a node is no voter by its own log. | `aNodeThatCrashesWhileItIsAddedAgain…` |
| 2 | 874 | P2 | An island with no zone list showed replies from a restored origin. Then a hub that had not adopted sent the old epoch's list and copy, and an older serial was shown. | A first list older than what is held is refused, and the origin is asked. | `aHubsOldEpoch…` |
| 3 | 3386 | P6 | The link's thread lagged while its node lost and regained the lead. It sent a new parcel for the old lead and forgot it. The parcel stayed in custody, so the post never repeated it, and its channel stopped for good. | A parcel waits behind the queued change of lead. | `aParcelSurvivesALinkThread…` |
| 4 | 200, 350 (9 of 20 year seeds stalled) | P4 | An island whose plan has run out cannot answer probes. On a short hop its neighbour held everything until it did, the new plan included. | Notices for a silent neighbour leave anyway. | `aNewPlanReachesASilentNeighbour…` |
| 5 | 29; 13 of 2,000 seeds stalled after a clock jump | P4, P6 | The wait before sending again from the source began at a time read from a clock that was hours ahead. It blocked all later waits too. | Times later than now become now. | `whatARelayLostComesAgain…` |
| 6 | 219 | P4 | The same, for parcels in flight on a hop. | All flights are stamped again at once. | `whatTheLinkLostComesAgain…` |
| 7 | found by reading, after 5 | progress | The same, for the next heartbeat to partial replicas. | A heartbeat further off than its longest pause is due. | `aPartialReplicaStaysFresh…` |
| 8 | 582 | progress | A relay's life is numbered by its clock. With a new disk and a slow clock, neighbours ignored it, so keys and plans stopped there. | A neighbour tells it the life that it remembers. | `aRelayWithANewDisk…` |
| 9 | 35, 85, 110 and others (12 of 300) | P4 | Each `adopt` or `refill` began a new session. Repeated within a round trip, the order never took effect. | A repeated order changes nothing. | `anOrderRepeated…` |
| 10 | 218, 403, 544 (8 of 2,000) | P7 | A restored island asked for its names, and later told itself that its streams had restarted, and asked again. | It is told during the restore. | `aRestoredIslandAsks…` |
| 11 | 40, 714, 784, 1477 | P5 | A node left behind, as by a full disk, passed queries to one peer. A dead peer counts as responsive for 600 ms. | After 10 ms the others are asked. | `FenceTest.aNodeLeftBehindOutlives…` |
| 12 | 21191 | P5 | The fix for 11 asked only peers that were still ahead, and so nobody if the node caught up in those 10 ms. | It compares with the position at the time of passing. | the same |
| 13 | 23785 | P4 | A hub adopted a new epoch after a new subscriber had opened its session, but before sending it any list. The hub then waited for that island to adopt, which had nothing to adopt. | A subscriber with no list moves to the new epoch with its hub. | `aNewSubscriberIsServedByAHub…` |

One more was fixed by reading, with no test: a leader whose report of sent parcels failed to commit never made it
again, which would strand them as in 3.

Four of the thirteen (5 to 8) come from a clock that was wrong and then right. Code that compared two times
had mostly allowed for that; code that stored a deadline had not.

## The campaign

These seeds replay on the commits named. [The totals](earlier-figures.md#the-simulation) are with the earlier figures.

| seed | commit | invariant | cause | outcome |
|---|---|---|---|---|
| 110000, 135050 | a0f070b, 66a4624 | P4 | Copies piled up at a relay; see below. | A relay takes no copy of what it holds: `PostTest.aRelayHoldsOneCopy…` |
| 114850 | a0f070b | false alarm | A notice for a relay reached its hop limit. Only another parcel for that relay, or a new federation, cleared `undeliverable`, and neither came. | It fades after six quiet hours: `PostTest.theAlarmForAParcel…` |
| 126532 | d5b149c | false alarm | A checkpoint that was asked for met a full disk. None was due again before 32 MiB more of log, so `checkpoint-failed` stayed. | It is tried again every 5 s: `WorldTest.aCheckpointThatWasAskedFor…` |
| 140450 | e6561ac | false alarm | After a key was retired, a parcel that did not open was the last between two idle islands, whose letters had all been acknowledged. Only a good parcel cleared `unknown-key`. | It fades too: `PostTest.theAlarmForAWrongKey…` |
| 217763 | 78c796d | false alarm | A notice for a relay was [handed to and fro](federation-scale.md#parcels-in-circles) up to the hop limit. | It comes to rest: `PostTest.aParcelWhoseWays…` |
| 328135, 382815 | f8be0c1 | false alarm | The check was wrong. In the first, the island had shown a seeded replica, and was backed up before any log entry had been judged. Two restores of the origin then leapt over half of the serials, and the bar was right. | The check counts what is shown at founding (a3e47de), and both pass. |
| 348750 | f8be0c1 | false alarm | `unknown-key` stood at the end of a year's cut, between two idle islands with nothing unacknowledged. As in 140450, a late parcel came under a retired key. The alarm fades after six hours, and at speed 200 the check waits five and a half. | A shorter fade would only suit the check. Retired keys are remembered, and alarm only if used for a day, as by an island on an old backup: `WorldTest.parcelsUnderARetiredKey…` |
| 604811 | a working copy of 155b77e | false alarm | A relay's crash kept a flight, but not that its parcel's index was used. Another parcel took the index, and after a further crash the inherited repairs decoded to garbage. | The lane is stored first: `CustodyTest`. Printing the flights at each start showed the cause; the fix changes this seed's crashes. |

Each fixed seed but 604811 passes on its own commit with only its fix applied. Before the campaign on f8be0c1, 94,000 seeds ran on 16
commits, and the first six above failed. The checks of P4 and P7 were weaker before seed 130000, and those of barred replicas before 300000.
Seed 604811 was the one failure among 600000 to 604999. With its fix, 700000 to 705999 passed, and so did 800000 to 801999 at `9ac092c`.

### Seed 110000

After its year, this seed's relay held 3,281 parcels for a link of 5.6 kbit/s that is open a third of the time. To hurry the
retries of silent parties, the simulation then skips a mission hour after every 17 minutes. For a busy link each skip is an
outage that the plan does not show: every report and receipt is overdue at once, the hop sends again, and so does the source.

| tried | parcels at the relay after 100 s | converged |
|---|---|---|
| as it is | 5,883 | no |
| no skips | | yes, in 29 s |
| the source sends all again only if that stream has moved, and not on any receipt from the island | 3,765 | no |
| the relay recognises a parcel that it holds | | yes |

The third slowed the growth, but would cost a round trip whenever a resend is lost too, so it was not kept. The source
had been blamed, and the seed was left open, until seed 135050 showed 3,466 parcels at a relay with few pieces unacknowledged. Counting
distinct parcels there found one notice held 5,781 times, and 22 parcels of replies held 1,134 times. Copies multiply from hop to hop.

At first only relays did so, from a table in memory, which could not decide for a gateway's replicated custody. The question is now put
to the custody itself: is this parcel among the last 16,384 of its queue? A ring of hashes, rebuilt from the store, only speeds the
answer, so all gateways agree. An index in the store was not built: it would cost a read and a delete for each parcel released, where runs
are now deleted at once. The skips were left as they are: a link can fail that often.

## A review of the checks

Two checks had been loosened after failures. Both loosenings were right about the product, and both checks were weaker than their promises.

| | it allowed | now |
|---|---|---|
| P7 | After a plan change, an unsubscribe or a restore, any name could be asked for again once *any* reply datagram had left its origin, even a heartbeat. | Replies are parsed too. Each further request uses up a reply that answered that name, between the same two epochs. |
| P4 | Skips went unseen in zones that a hub held for others, and in those subscribed to after the founding. Any refill or unsubscribe, anywhere, excused all later skips. | Every zone is followed for as long as it is held whole, and may be dropped only if the island does not subscribe to it. A refill excuses its own zone, and an unsubscribe nothing. |

A dismissal or a restore still excuses every later skip in its run, and a seeded replica is followed only from its first transaction or copy. The stricter checks have
found no fault in the product so far. Two faults were planted for them, but the old checks catch those too.

### Bars after a restore

The check of bars forgot all that an island had shown as soon as it was restored, since the island itself knows only its backup. One
rewind also excused every later bar that lifted. It now keeps what was last shown at each place in the log, goes back to the backup's
place, and counts rewinds. It draws no random number, so every seed runs as before. An island that drops its record at a restore is caught by seed 110.
On 343a73a, the 1,739 seeds from 1 to 7785 that may restore (those with a year cut off aside) all passed.

## Older serials, found by reading

The simulation never removes a zone, so the limits of P2 were read against the code. Each of these showed an older serial in
`ReturningZoneTest` before 622eb28.

| case | shown | cause |
|---|---|---|
| A withheld copy is dropped by an unsubscribe, and taken again from a hub that is behind | 6, then 1 | the floor went with the holding |
| Replies from a zone that was removed and added again overtake the zone list, and a hub's copy follows | 7, then 2 | the list emptied the replica, and set its sequence to 0 |
| `zone add` after `primary remove --drop` | 4, then 1 | files, primaries and resolvers each kept their own record of where a zone had ended |

A replica now keeps a floor for each zone that it lets go (`feed.Floors`), and an origin one ending for each apex (`ownzone.Endings`).

A primary's first copy still takes any serial. Refusing an older one would keep P2, but RFC 9432 gives a member a new label to have its state
thrown away, and the zone would be absent until its serial was raised. The [promises](../docs/design/promises.md) say so.

## Wrong guesses

- The first fix for 6 timed a flight from now when its turn came. Flights are timed one after another, so each then
  cost a whole timeout: seed 219 was still at it after six mission hours.
- Fault 3 looked like a lost report, and a retry was written for that. A trace of the lane showed the lagging thread.
- Three of the first scripted tests passed without their fix. Repair symbols made up for the lost parcels; a receipt was
  not waiting at the backup; and a plan that ends is routed by hop count, so there was no hub. Running each against
  the old code showed it.
- The first workload deleted only the aliases that it had written so far. A transaction that was overtaken then made
  two CNAMEs, and 49 of 400 seeds failed on the product's correct refusal.
- Three checks were too strict. After an origin is restored, a name is asked for again, and the reply to the first
  request may settle it; a new `confirm` then rightly asks a third time (seed 23721). When a new plan takes a hub's role away, it rightly drops whole zones that it held only
  for others; it may then ask for their names again, and later take a copy that skips serials.

## Choices

**The model learns the order.** A client cannot know whether an update that timed out took effect. Searching all
orders is slow, and one update at a time would never share a log entry. Each transaction carries its number in a TXT
record instead, and a listener on the origin's ledger tells the model which came next. The effect is still the model's own.

**P7 is read off the wire.** The island's own count of requests would trust the code under test. The check opens
each parcel with the receiver's key and parses it by the documented format.

**Each seed turns on a share of the faults:** 10%, 25%, 50% or all. With all of them an island is seldom sound for the
two seconds that P5 needs.

**Crashes come inside tasks too.** A sync takes no virtual time, so a crash between tasks never falls between a write and
its sync. The disk can therefore kill its process at the n-th write. Fault 1 needed that.

**The last comparison waits for the fence.** Of 21,600 seeds on 7d47cf2, seed 2240515 failed P1. It had compared a node's shown view with the newest
serial in the instant that the node applied it, before the peers had said that they had too. The view was an exact earlier serial, which is allowed. The comparison now
awaits the applied position (f5b2cc9). 21,600 other seeds on 7a9e15e had all passed.

## Cost

2,000 seeds took 683 core-seconds, 0.34 s each, on a shared machine with hyperthreads. A seed averages 12 s of the
nodes' time, 26 faults, 660 checked answers, 75 updates and 97 tickets. The aim was 0.2 s. The profile is flat (CBOR 11%,
the scheduler 8%, the memory store 9%, checkpoints 7%), so only shorter runs would be much cheaper.

## Planted faults

The first 19 of `checks/plant` were caught by their own invariant, 15 of them by seed 7 or earlier. The slowest were a dead peer
that is waited for (seed 54), a loss at a relay that is not made good (33), a node that stays out (14), and an
acknowledgement before the sync (10, after four seeds had broken another invariant).

## Unusual input

The faults that broke 276fc31 came from input, and no seed drew any. `Extremes` and the longer clock steps were written
against interfaces that 276fc31 also has, and run on it, with the generator's records replayed from a file.

| kind | seeds that fail on 276fc31 | as |
|---|---|---|
| a record that a partial replica cannot parse | 11 of the 21 that draw odd records, up to seed 153 | `MalformedException` |
| a reply over the size of a message | 3 of 40 that draw large names (404, 479, 579) | "a letter of 1066482 bytes is too long" |
| a hot wildcard | seed 30, of the first six that draw one | a ticket still pending after 100 s |
| a clock step | 13 of the first 154 | a lost ticket, a gap in an inbox, a held name dropped |

Only some seeds can fail: the island must hold the zone in part, and the large reply needs a nested zone whose apex nobody has asked for.
The large names found nothing at first, through 100 seeds. Their records were of 65,000 bytes, the origin refused them at its
limit of 64,000, and an offer may be refused. Those phases now fail if their sound records were not taken.

## A narrow link beyond the first

Once the product passed those kinds, 4 of 600 fresh seeds still failed, and one more in the next 2,500. Three had a first link
that is wider than a later one, which no earlier test of partial replicas had.

| seed | cause | cure |
|---|---|---|
| 5030, 5330 | The origin wrote a hot wildcard's verdicts at its own link's rate. In 5330, 2,311 packets waited at the relay at the end, nearly all out of date. | 0313ec5: changes wait at the origin, where they merge, while the plan says that the unacknowledged replies still fill a later link. |
| 5429 | An apex has verdicts in two zones. The first to show ended the request, so the ticket asked again. It happens when a large reply is split, or one zone has a backlog. | Only the zone that is sealed last ends the wait. If both have a backlog the order is unknown, and the name may still be asked for twice. |
| 5579 | One gap had the source resend a whole batch, most of it only queued at the narrow link. 58 fragments crossed it twice. | The batch is split at the last acknowledged fragment. 10 cross twice. |
| 6850 | A ticket that was fetched before anyone had read its once-forgotten inbox had the provisional number 1. HTTP never showed it. | 5c742c5: it has no number until the inbox has. |

A fixed window of unacknowledged bytes was rejected on paper. It would leave a relay empty when its two links are open at different
times, and stop for good if the way back failed. The bound therefore adds the gaps of the earlier links, and grows at the narrow link's
rate while nothing is acknowledged.

**Seeds 5579, 12954 and 13229 still failed on 9793e0a,** and [Thin links](#thin-links) has what was done. They converge after 101.5, 105.5 and 105 s, and have 100. Seed 5579 sends 2.1 MB over a link that carries 3.0 MB in that
time, before framing and the repair for an assumed loss of 5%. The other two were the only failures among 475 seeds of large names and hot wildcards, and each has a thin link
that loses 23%. The limit takes no account of a plan's capacity. It was left as it is.

Two things were seen and not mended. A relay sends replies before deltas, so a wildcard that stays hot can hold up whole zones
behind a narrow onward link; the origin shares only its own link. And deltas that wait there get no acknowledgement, so their source sends them again: in 5579,
1.1 MB crossed the first link twice, and the relay dropped the copies.

## A refusal that came first

Seed 20241 broke P5. A node that was behind passed a query to the peer that had been furthest ahead, which had restarted a millisecond before and refused.
That refusal went to the client before the second try, at 10 ms, could reach the peer that was current. A peer with no view now stays silent (d56a143).
If no peer has one, the client's refusal therefore takes 100 to 200 ms.

## A race in the last comparison

Seed 1002580 on 52af009 said that a zone differed from the model. The node's view was at transaction 62 and the model at 66: the check repeats its
closing update until one is acknowledged, and four repeats were applied while it waited for the fence. The view was exactly the model's at 62. The check
now compares each zone with the model at the zone's own head, having required just before that this was the model's head.

Seed 1001780 was its relative. The peer paused between two answers, and the first made it count as merely slow, so the second query went nowhere else.
Such a peer is now looked at again every 10 ms (a000221).

## A repair that the origin forgot

Seeds 1036095, 1038975 and 1051196 froze a partial replica for good. A zone that had been whole became partial, and failed its digest. The request to send it afresh
overtook earlier ones that dropped names. When those dropped the last name, the origin forgot the zone, and the sweep with it, while the replica refused every other seal.
The origin's last seal of such a zone now starts afresh.

Four more seeds on thin links miss only a time limit, which was lifted in a scratch copy to see: 1000679 (109.5 s), 1005305 (113.5 s), 1004479 (157 s) and 1009580.
In the last, a ticket takes 209 s, as three subscribers are swept through one link of 25 kB/s. Each is allowed its own queue at the relay.

## The seeds that failed on 9793e0a

| seed | cause, from its trace | outcome |
|---|---|---|
| 1056581, 1109112 | Keys never agreed. A relay whose lives had run ahead of its clock lost its store, was told its life by one neighbour, and took the next number. Its other neighbour knew that number from the lost store, and went on from there. | The step to the next life is now random: `WorldTest.aWipedRelayTakesNoLife…`, which fails on 9793e0a. The cause was found in a lab, and both seeds pass since. |
| 1116576, 1181344 | They fail on a000221, with a partial replica that stands still after a plan change and an unsubscribe. | They pass on 9793e0a, whose only later change to the product is 7d2902d, [the repair that the origin forgot](#a-repair-that-the-origin-forgot). |
| 5579, 12954, 13229, 1000679, 1004479, 1005305 | A thin link was full throughout. | See below. |
| 1009580 | Three subscribers behind one thin link were each allowed a queue of changes at the relay. | They now share one. In `BottleneckTest` the longest queue for three islands fell from 1,517 packets to 446, against 412 for one, with the link as busy as before. |

### Thin links

Every datagram of these runs was sorted by kind. On the link that decided each, in the 100 s that it had:

| seed | loss | first copies of large messages, kB | repairs, kB | sent again, kB | in all, kB |
|---|---|---|---|---|---|
| 5579 | 0 | 2,343 | 462 | 14 | 2,951 |
| 12954 | 24% | 1,653 | 658 | 387 | 2,837 |
| 13229 | 23% | 2,328 | 1,092 | 436 | 4,160 |
| 1004479 | 23% | 1,989 | 750 | 531 | 3,430 |

The first guess was that the estimate of the loss rose too slowly, so that the repairs were too few to decode and were wasted. Each option below was switched on
only when the large names were written, so the runs are the same until then. The figures are seconds to converge, with the limit lifted.

| option | 5579 | 12954 | 13229 | 1004479 |
|---|---|---|---|---|
| as it was | 101.5 | 105.5 | 105 | 157 |
| an estimate that follows the reports after 64 packets | 94 | 102.5 | 110 | 159.5 |
| no share of repairs at all | 86.5 | 87.5 | 88 | 130.5 |
| none for a queue that outlasts three waits for a report | 94 | 96.5 | 99.5 | 146 |
| the same, with one wait | 90.5 | 90 | 92.5 | 136 |

So the guess was wrong: a good estimate buys its reserve as dearly as a poor one pays in resending. Coding saves a round trip only at the end of a backlog, since an earlier loss is
sent again before the end anyway. A *deep* backlog now goes uncoded, in a session of its own so that whatever overtakes it keeps its repairs. Two waits were chosen, because a message within
the backlog is delayed by a round trip when a packet before it is lost, and with one wait that would be most of its time. Short hops were left alone, as the catch-up figures rest on them.
In `DeepBacklogTest`, 2.6 MB took 784 s in place of 860 on a clean link, and 1,016 s in place of 1,272 at 23% loss.

This does not end such failures. The thinnest link that a seed can draw carries about 1.6 MB in 100 s, and the large names can need 1.1 MB for each island behind it. Seed 1004479 would
have failed on 9793e0a with no repair at all. The limit was left as it is, and a failure now says how full the busiest link was. Two more wastes were seen and left: an apex's reply carries
its parent's verdict to an island that holds the parent whole, and a name that was fetched before its zone became whole is sent once more by reply when it first changes (1.2 MB in 13229).

## The operator's orders

Moves, hiding and catalogs take several orders, and add and remove zones, which the model of the main zones cannot follow. Teaching it would have loosened every check of those zones.
So each is a [story](../checks/README.md#the-simulation) with zones and checks of its own, on the same feeds. An order may be lost or undone by a restore, so the operator
of a story looks at what is missing and orders that, in any order, as a person would.

### What they find on 9793e0a

Commit 3c7f39a changes only the simulation, and applies to 9793e0a: check that out, run `git show 3c7f39a | git apply`, and then `bin/simulate SEED`.

| fault | seeds |
|---|---|
| A hidden zone is read through the island's resolver | 34, 37 |
| A moved zone is refused for good | 252, 306 |
| A move never finishes | 219, 349 |
| An emptied catalog removes its zones | 4, 5, 11 |
| An answered ticket has lost its answer, and nothing asks for it | 2, 3, 9 |
| An inbox's reader misses an answer after a restore | 0, 139 |
| A restore or salvage throws fetched names away | 56, 82, 106, 131 |

### What they found afterwards

Each was met once the faults above were mended. Some ran on working copies, so a test pins each, and not its seed.

| cause | cure |
|---|---|
| A clock that was ahead and then set right stopped all checks of primaries for as long as its error. | Their agenda leaves out steps back: `AgendaTest`. |
| A primary's confirmation under such a clock outranked all later ones, so the zone stayed stale. | One in the future counts for nothing: `FollowingTest`. |
| A restored authority gave a suffix to a second island. Each party rejected whichever statement it heard later, so they disagreed for good. | The newer wins, in any order: `GossipTest`. Taking the suffix from the loser's stored entry would not do, as the result would again depend on the order. |
| Packets circled while a new plan spread, and the alarm stood for six hours. | None is raised in the first hour: `TransportTest`. |
| An answered ticket's name was asked for again only under the leader that saw it go, only once, and never if its alias had once led nowhere. | `AnsweredTicketsTest` |
| A partial replica of a zone that was published and hidden again stayed for good, as no list ever had it. | It goes with its last name. |
| A restored hub dropped the zones that it held for others, though its own hosts used them. | It keeps them until it hears their feed. |
| A hand-over of the lead was tried again after its target had been removed, and the process stopped. | No member changes meanwhile. |

Three checks were wrong at first. A ticket that was delivered before a restore was never fetched again, and might not expire. A ticket may rightly be pending while a full copy that is older than
its reply is withheld. And `foreign-zone` is right during a move, and lasts ten minutes, so a seed with a move may end with it.

### Campaigns

These ran on machines of 8 cores, 650 seeds on each, which took under four minutes.

| commit | seeds | failed | as |
|---|---|---|---|
| e8a96e3 | 0 to 31199 | 155 | the hub 64, `foreign-zone` 45, answered tickets 41, the hand-over 3, thin links 2 |
| 3251c00 | the same | 8 | answered tickets 3, the hand-over 3, thin links 2 |
| c00d968 | 100000 to 141599 | 7 | see below |

All of the second row pass on c00d968. These failed there:

| seed | what is known |
|---|---|
| 120230, 136879 | A link was 97% and 93% full. See [below](#what-filled-the-links). |
| 118745, 124768 | The members' digests differed in the island's own zone list. A log entry that hid or published a zone was cut short on one node, which went back to its checkpoint, still remembered the zone as changed, and made a heartbeat of its own. A reload now forgets that: `PublisherTest`. |
| 105829 | After a restore, the island's partial replica of a resolver's zone stayed withheld for good, so a ticket stayed open. It passes on c00d968 with 8c66576 and cdd909d added. |
| 108605 | Receipts were nearly always overdue at 24% loss, and stopped a [sweep](busy-zones.md). It passes with the same two commits added. |
| 133525 | The check was wrong. See [below](#two-checks-that-were-wrong). |

Two more campaigns of 31,200 fresh seeds followed: 200000 to 231199 on a495d23, where six failed, and 300000 to 331199 with the cures for those six, where three failed.

### Two faults that they found

| seed | cause, from its trace | cure |
|---|---|---|
| 227152 | A zone that had left its catalog was served for good. A node lost and regained the lead while its check of serial 36 was still proposing changes. Its new check compared serial 42 with the members, the old one then added a zone, and 42 was noted as done. | Each command of a check names the revision of the members that it expects, and is void otherwise: `CatalogTest`. Forgetting the noted serial at each change would not do, as the late addition came before the note. |
| 326191 | An island raised `unknown-key` for three others at once, and an idle one never cleared it. One packet named the key 0dfa, which is the exclusive or of three real keys' numbers, so it had been decoded from a wrong repair. The neighbour had changed its key and then its leader, who sealed the packets in flight again to finish their repair. | A reference to a packet keeps the keys' numbers, and no repair is made from it once they differ: `OutgoingTest`. Sealing it with the old key would save a round trip, but that key may be gone. |

### What filled the links

"The busiest link was full" had been taken to mean that the link was too thin. Sorting every datagram showed that this was so for only one of these seven.

| seed | what the bytes were | outcome, on the seed's own commit with the cure added |
|---|---|---|
| 120230 | The full link was not the one that mattered. The starved island's link idled for 20 s at a time while receipts were overdue, as in 108605. | With cdd909d the ticket is answered after 82 s of its 100. |
| 136879, 200479, 221579 | 1.1 MB came twice, in a delta and in a reply, because the island had fetched the name before the zone became whole there. | The origin now ends such a subscription in place of sending 32 KiB or more. They converge in 81, 99 and 44 s. In 200479 half of the waste remains, as one reply was still sent. |
| 220579 | 1 MB for three islands was on its way once, as shared payloads. A fragment for each island alone passed it at a relay, so the source saw a gap and sent each island a copy of its own. | A wide gap now waits until the slowest link could have carried it. It converges in 48 s. |
| 220179 | One island needed 1 MB as a delta and another as replies, over a link that needs 104 s for that at its loss of 21%. | The check was wrong. It converges in 128 s. |
| 208854 | The same waste as 136879. Without it, 1.1 MB crosses three links in turn, and the first hub began to pass it on only after 77 s, when both large transactions were whole there. | **Still fails**, with 139 s. The data is everywhere after about 115 s, and we did not trace the rest. |

Two seeds of the later campaign still fail too. In 314804, a hub again waited for both transactions, for 45 s, before a second thin link that took 55 s more. In 325179, four islands behind one relay shared
the first 0.5 MB and were each sent the rest alone, so 1.2 MB went where 0.3 would have done. We did not find out why they fell out of step.

The pieces of two zones' transactions take turns, which is probably why both end late. Sending one after the other would let a hub start sooner, but a huge transaction would then hold up another zone's large one, so it was not tried.
Leaving a deep backlog uncoded on short hops too, if it outlasts the contact, took 200479 from 99 to 90 s and 208854 nowhere, and was left out. Ending every subscription as soon as its zone is whole was rejected, since in 136879 the change came within a round trip of that.

### Two checks that were wrong

In 133525 a node was removed and added again without a restart, and its disk filled before it had applied its addition. By its own log it was no member, so it refused, as a new node does. The check excuses a new node until it has joined, but remembered that
this process had joined once. It now excuses a node only while its log is stopped and its own view lacks it, and for the usual two seconds after. Our first guess, that the simulation's hosts wait where a real node passes a query on, was wrong: they use the same code.

The limit for the large names took no account of what a link can carry. `Cargo` now counts, from what was written and who holds it, the bytes that must cross each link that has no way round it. Only if those need more than the limit is it replaced, by a third more than they need.
So 220179 has 139 s, and 208854, 314804 and 325179, which need 56, 45 and 32 s, keep their 100.

### The last campaign

On d09f6dc, seeds 400000 to 431199 were started, and two of the 29,900 that were counted failed. Two machines did not finish in 230 s, where the slowest other took 186, and had reported no failure.
So 411050 to 411699 and 429900 to 430549 are not counted, and a seed among them may hang.

| seed | what is known |
|---|---|
| 401307 | A real stall, since mended. A reply that is ahead of a whole replica waits in one queue for its origin. Its zone then moved to an origin whose numbers were lower, so it looked ahead for 30 days and held up every confirmation behind it. It now leaves, and the new origin is asked. A zone that has stopped can still hold up that queue. |
| 417154 | **Still fails**, but nothing is lost. The offer was not refused, as we first guessed: it was applied after 9.6 s, and the check looked after 4. That was 15 s after a member's disk had been full, so it probably waited for an abandoned large transaction to be dropped, as the manual says it may. The check does not wait for its own offer. |

Of the known seeds, 208854, 314804 and 325179 still fail there. These pass: 5579, 12954, 13229, 105829, 108605, 120230, 133525, 136879, 200479, 220179, 220579, 221579, 227152, 326191, 1056581 and 1109112.
A seed's story changes with the code, so the tests above pin the cures, and these passes do not.
