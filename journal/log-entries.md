# What a log entry costs, and who waits for a slow node

All figures are from a shared 32-core virtual machine, with two cores a gateway unless it says otherwise.

## The problem

At 20,000 lookups a second, with the backlog draining, a survivor spent 15% of a core in Raft and its peers' threads. An entry costs every node a sync and several
wake-ups whatever it holds, and there was one for nearly every miss and every few parcels. Our first plan was one rule, in the proposer, to make fewer.

## Pausing between entries lost

| rule | 1 update outstanding, a second | 16 | 1,000, first 15 s | 1,000, next 10 s |
|---|---|---|---|---|
| none: commands gather only while two entries are under way (276fc31) | 443, 258 | 3,696, 2,914 | 27,000, 15,600 | 36,300, 27,800 |
| a pause of up to 16 ms that doubles while commands meet, and halves while they come alone (c30546e) | 394, 309 | 506, 506 | 23,900, 19,000 | 36,300, 35,100 |
| the rule that gathers misses, which shrinks when clients stop sending (59e8f78) | 201, 121 | 1,310, 946 | 24,400, 21,700 | 31,700, 28,400 |

That is `dnsperf` against the leader, two runs each in turn. Clients that wait for their replies look like a crowd, and an update waited out two pauses, as its queue has two commands in flight.
Meanwhile [tickets](tickets.md) and parcels had left the log, and a drain made 17 entries a second, so no pause had anything to save. The pause went (c0318a4). A limit on entries under way follows the
load by itself: batches grow with the round trip. The lesson is to gather where the work arises, since only there is it known whether anyone waits.

Not measured: a steady, open stream of a few hundred updates a second. A pause would save CPU there.

## Each entry, and none

| change | what it spares |
|---|---|
| A follower's state loop sends its batch to the leader itself | a wake-up |
| Unanswered appends are timed by the heartbeat | MicroRaft's 25 ms timer, two wake-ups each time |
| A notice or a heartbeat that repeats one of the last 50 ms is not sent | a message and its reader's wake-up |
| A reader blocks in one buffered read | three of four system calls: a failed read, a poll, and the record's header |
| A loop parks its own thread | a scheduled executor's heap and lock, for each task |
| An idle leader beats every 180 ms, not 117 | a third of the heartbeats. The timeout is still 400 ms |

They were not measured one by one. In the full drain on c30546e, profiles put Raft, its messages and its syncs at about 3% of a core. The survivor's whole was 50.7%: `state` 12.2, of which half applies
deltas to the table, `dns` 11.1, `peer-in` 8.1, of which two thirds served the tickets' journals, and `tickets` 4.8.

Ten minutes after their start, idle gateways took 2.5% of a core as the leader and 2.0% as followers, and those of 276fc31 beside them 2.3% and 1.8%. The heartbeats saved went on new periodic work.
At three minutes, on a busier machine, the leaders took 3.7% and 3.4%.

## A slow node

A follower that trailed had made the others hold small commands for 200 ms, updates wait 250 ms for its view, and long work rest up to 100 ms a slice. All three
[helped it to catch up](starved-machines.md#a-gateway-that-trails), and let one node slow all. The first and last are gone, and the second is 20 ms.

`Stride` had also kept long work within reach of a majority, through the fence, in two subjects. Acknowledgements now say how far their sender has applied, in a field that
earlier versions fill with their commit position, and every `Chore` waits while a majority is over 24 entries behind. The simulation found our first version wrong: the figure
went stale when the last follower was removed, and all chores stopped.

Acknowledgements also say what a sync takes. A leader that for 2 s is much slower than a follower hands over. One client sent one update at a time to a sound follower, while a preloaded
library made each of one node's syncs take 90 ms more. One run each, on busy cores:

| updates a second | before | the first 4 s | the next 6 s |
|---|---|---|---|
| 276fc31, the other follower slow | 25 | 6 | 6 |
| 31d6b6e | 28 | 46 | 52 |
| 276fc31, the leader slow | 37 | 8 | 8 |
| 31d6b6e | 61 | 32 | 75, with a new leader |

A slow node's own clients still wait for its disk.

## After a fault

`checks/history run --timed --faults 24 --seed 11 --rate 5000` on 31d6b6e, with its nine processes and the clients on eight cores, broke no promise. In 17 single faults updates stopped for at most 491 ms,
and in 12 tickets for at most 140 ms. One silence of lookups took 54 ms. That is one run, and not on separate two-core machines.

Two causes of longer stops were removed by reading. A follower looked for overdue heartbeats only every 100 to 133 ms, and now looks when they fall due. And a paused node's large transaction held its zone's updates
for half a second after the election; it is now a quarter.

## RFC 2136 updates

The rate is bound by the leader's two cores, and at first by the compilers: one run gave 6,700 a second in its first 4 s, then 16,700, 26,100 and 30,300. That probably explains
[the 12,000 once measured](state-loop.md#rfc-2136-updates-are-slower-than-once-measured), in a cold burst of 10 s. Warm, the leader's profile was:

| thread | share | of which |
|---|---|---|
| `exchange` | 35% | a third sending replies, a fifth TSIG, a seventh weighing the update |
| `state` | 24% | half applying, a seventh releasing history, a seventh completing futures |
| Raft and its peers | 14% | |
| lookup workers and the fence | 16% | they run a round even for a batch that has no lookup |

Updates of one entry now share a read of the fence, and replies leave by the batch. The first brought no gain that showed in the table above, whose new builds also weigh and validate each update.
