# What grew with the federation

Measured with `bench/federation/simulate`: four mission hours, one gateway an island.

## Heartbeats

Latency was at the plan's bound from the first run. The cost was not: every island beats once a minute, and Earth passed
each beat to every hub, so its work grew with islands times hubs.

| design | Earth's log entries at 10, 100, 300 islands | at 300: MB Earth to trunks, trunks to hub, hub to orbiters |
|---|---|---|
| pass on every heartbeat (`d2b313a`) | 4,041, 44,892, 181,838 | 15.7, 18.2, 16.2 |
| unchanged ones take turns, four a minute for each subscriber | not run, 16,553, 61,571 | 9.5, 5.4, 16.2 |
| and wait while a later one would arrive as soon (`659796e`) | 3,350, 16,519, 61,302 | 9.0, 5.4, 10.9 |

The 99th percentile of arrival stayed at 1.005 times the bound. The price is that an idle zone's age reads up to 75 minutes
too high at 300 islands. Subscribers' reports on a quiet feed had to slow down with it, or they would have replaced the
heartbeats one for one. What remains is mostly real updates times the hubs that follow them.

Not built: one bulletin for many origins. It would save letters but not signatures, which are the origins' own.

## The leader's turn (792143f)

Ten times a second, a leader visited every subscription to every feed. Every log entry also ended by visiting every feed, and a flush wrote them all.

A timer for each subscription would be exact, but heartbeats are thinned by rules that depend on the plan, and a missed wake-up would stop a feed for good.
So a turn visits the feeds that changed, those that an island with room lacks, and 128 subscriptions more in rotation. What only time brings is late by one rotation at most:
2 s at 300 islands, and by calculation 40 minutes at 10,000.

With both rules taking turns in one simulation of 300 islands (2,701 subscriptions at Earth), a turn took 1,858 µs visiting all, and 213 µs with this.

1,000 islands then ran for one mission hour, in 35 minutes and 15 GB. About 10 of the minutes went on seeding, in which each island works out every other's sessions.

## Route search

In a profile of the first minute at 300 islands, 44% of the samples were in building whole search trees, mostly at founding, and a node could
keep 512 of them. A tree now grows only as far as the party asked for, and 64 are kept. With that, the second step above
and an index in place of a scan for our own keys, the simulated four hours took 609 s instead of 905 s, on a busy machine.

## Parcels in circles

On 108 machines, with one of two orbiters dead, 10 outposts still had tickets pending after 12 mission hours. The simulation with the same dead
orbiter had converged on time.

The first guess was wrong. Raft terms stood at up to 22, and a new leader started its wait for a lost piece afresh, so
elections seemed to be starving the resend. Three hosts' logs showed that nearly all those terms came from the start, when ten JVMs
shared three cores. The fault was real all the same: `RestlessLeadersTest` failed, and the wait is now bounded from the log.

The cause was in the same logs: over 12,000 alarms that parcels go in circles, which no status page showed because the next
good parcel clears the alarm. Just after an outpost's pass, the plan's earliest way to it is through another outpost and the
other orbiter. The live orbiter cannot know that this one is dead. Each outpost handed the parcel back, and the orbiter tried
the next, until the hop limit. Resends follow the plan, so they probably met the same point of the orbit each time. A hub is near
enough to resend before the next pass, which would explain why feeds looked well.

| option | verdict |
|---|---|
| never detour through an island | gives up arrivals that the plan allows |
| tell neighbours of silent parties | a new message, with its own staleness |
| after 12 hops, a neighbour of the destination waits for its own contact | chosen (`70145fa`): no format changes, and a few wasted short hops |

The run was repeated on `78c796d`, on as many machines, with an orbiter of every hub dead to the end and twice the misses. All 1,232 tickets
were answered once, and no log had an alarm for circles.

Seed 217763 then showed another circle, far from the destination. Custodians whose ways onward are all silent hand a parcel to and fro, which on
short hops uses up 32 in a second, and the alarm blamed the plans for six hours. The first guess, that the two neighbours of a silent destination
pass it round, was wrong, and a fix for that left the seed failing. After 20 hops a parcel now keeps to the plan, and waits (`740d0ef`).

The test for the wrong guess found another fault: a relay whose link to the destination had failed saw no way round. [Failed links](failed-links.md) has the cure.

## Short paths

A change waited at each island for the leader's next turn, up to 100 ms, and the simulation's speed of 10 made that a second. A feed is now served
as soon as it changes, but only once a turn, so that a stream of updates still travels in batches (`7a70ab6`).

| 30 islands, 228 arrivals from islands other than Earth | over 1.2 | worst ratio | median lateness |
|---|---|---|---|
| speed 1, before | 29 | 1.80 | 87 ms |
| speed 1, after | 4 | 1.21 | 23 ms |
| speed 10, after | 30 | 3.29 | 262 ms |

The price is more and smaller letters: the busiest link to an orbiter went from 3.3 to 3.8 MB at speed 10. [Shared letters](shared-letters.md) has the bytes.

A receiver then still gathered parcels for 10 ms. After a lull it now takes 2 (`c2ff616`), and at speed 1 none of the 228 is over 1.2. That had two side effects. The spare
now came just after the report and asked for another, which added 60% to the reports, so a repair that crosses a report is ignored. That in turn removed a chance defence: in a
contact's last seconds all spares went at once, and one lost report left the neighbour silent until its next pass. Arrivals at 100 islands were up to 75 s late. Spares are now kept
back until the last moment (`1601957`), and the latest from Earth was 0.3 s late. On that commit, simulation seeds 4100000 to 4103999 all passed.

## A silent hub

A quiet feed is no evidence against a hub: in a conjunction every outpost would turn to Earth at once. The bypass goes by the
hub's own receipts, and only where the plan has a way without it.

## Memory

One gateway alone, among 320 islands, idle for 70 s. Its live heap is 12 MB.

| flags | resident MiB | private |
|---|---|---|
| the launcher's | 208 | 164 |
| `-XX:ArchiveRelocationMode=0`, which gives up the cache's address randomisation | 188 | 123 |
| and a young generation of 8 MB | 175 | 110 |
| serial collector, first-tier compiler only, no start-up cache | 134 | 102 |

Even the last misses 128 MiB, so the flags stayed as they are.
