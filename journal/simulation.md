# Simulating whole federations

Each part had a seeded test of its own, against stand-ins for its neighbours. Nothing had run the parts
together under faults. [The simulation](../docs/simulation.md) does, and found thirteen faults, nearly all between
two parts or two faults.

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

## Cost

2,000 seeds took 683 core-seconds, 0.34 s each, on a shared machine with hyperthreads. A seed averages 12 s of the
nodes' time, 26 faults, 660 checked answers, 75 updates and 97 tickets. The aim was 0.2 s. The profile is flat (CBOR 11%,
the scheduler 8%, the memory store 9%, checkpoints 7%), so only shorter runs would be much cheaper.

## Planted faults

All 19 of `checks/plant` were caught by their own invariant, 15 of them by seed 7 or earlier. The slowest were a dead peer
that is waited for (seed 54), a loss at a relay that is not made good (33), a node that stays out (14), and an
acknowledgement before the sync (10, after four seeds had broken another invariant).
