# Ages that trust no other island's clock

## The problem

A zone's age ran from the time that its origin stated, capped by what the contact plan allowed. A wait that the plan did not show was invisible.
With Earth's clock a day ahead and an update held at a relay for 20 hours, Tharsis gave an age of seconds and no stale mark.
[Two earlier attempts](bugs/fast_origin_clock_freshens_what_a_relay_held.md) failed, and concluded that each custodian must add its holding time to a packet.

That conclusion was wrong. It held for rules at one end, which see only one message. A round trip gives more.

## The rule

An island's elapsed time never runs fast, since setting a clock does not move it. Suppose that we sent a packet at our time T, and that the other island writes a message D of its elapsed time after that packet arrived.
The message was then written no earlier than T, plus the packet's planned journey, plus D. We believe the earlier of that bound and the stated time.

Earlier, counting from our last confirmed word was rejected, as every zone would look two weeks old after a blackout. Adding D is what mends that: the origin's elapsed time ran through the blackout.

## Options

| choice | tried or weighed | chosen |
|---|---|---|
| who carries the wait | Each custodian, as in BPv7's age block: every hop's packets and store change, a relay's own clock is trusted, and a bundle agent adds nothing. | The two ends. Relays are unchanged. |
| where the echo goes | In acknowledgements, with each message giving only its elapsed time. A first heartbeat can then arrive before any acknowledgement, and has no bound. | In each heartbeat and reply. Requests and control messages carry our time, so even the first answer has one. |
| who keeps the best round trip | The writer, which saves 6 bytes. But if the reader's clock was once fast, that sample stays the best for ever. | The reader, which drops a bound that lies in its own future. |
| the packet's journey | The light time. A relay that holds every packet for hours would then add those hours to every age. | The plan's earliest arrival. |
| elapsed time | The agreed value, which moves every 10 s of real time. In a lab at speed 1,000 that is three hours. | Mission time less the agreed offset, kept within one tolerance of the agreed value. |
| a hub's wait | Its elapsed time, which misses an outage; or its wall clock, which misses a step back. | The longer of the two. |

Only the chosen column was built. The others lost on reading.

A packet always waits a little, so the bound is always a little early. A stated time within 10 s of it is believed, which leaves ages under right clocks as they were. A restore is confirmed by the bound alone.
The bound also gives up 1 part in 20,000 for the drift of timers, or an old round trip would stay the best for ever.

A name of a resolver's zone can have a time of its own inside its records. A reader cannot change that, as the digest covers it. So it stores how far the origin's clock may be ahead, and lookups allow for it.

## Evidence

| check | before | after |
|---|---|---|
| `ClockTest`: clock 24 or 10 hours ahead, 20 hours at a relay | expected to fail | the age is over 19 hours |
| `FastClockIT`, on real processes: 6 hours ahead, 6 hours at a relay, whole and partial | not run | stale, and fresh again once Earth is heard |
| the simulation's `AGE_TRUSTS_NO_OTHER_CLOCK`, seeds 0 to 424 | | holds |
| the same, with the stated time believed | caught by seed 11 | |
| the same, with a hub that adds nothing for its wait | caught by seed 362 | |

The simulation's old check allowed twice the largest error of any clock, so it could not see this bug. Its faults also last only seconds, which is less than clocks may differ. Two seeds in 25 now end with fast clocks and a cut of 20 hours.

## Three holes in the first version

The first version let wall clocks in at three places. Each was shown by a case of `ClockTest` that failed before its mend.

| hole | measured | mend |
|---|---|---|
| The reader's own clock was ahead at a round trip, and was then set right. That sample stayed the best. The guard against a bound in the future does nothing once a relay has held the message for longer than the error. | With the clock once 2 or 10 hours ahead and a wait of 20 hours, the age read 17.9 and 9.9 hours. We had guessed that the error was at most the light time. | A setback moves the kept bound back with it. The low three bits of each time that we send count our setbacks, so an echo from before one is passed over. |
| A stated time up to 10 s past the bound was believed. | An origin 4 or 9 s ahead dated a heartbeat after its link was cut. | The allowance is gone. Ages now read too high by the shortest wait of a packet. |
| Elapsed time between two reports was mission time less the agreed offset, so a step of the wall clock moved it until the next report. | An origin 25 s or an hour ahead did the same. | Each command carries its proposer's own count of elapsed time, in 8 bytes. |

Two other ways to mend the first lost on reading. Passing over every echo in the range of times that the wrong clock may have given would, after a clock that was a year ahead, pass over a year of good ones.
Sending our elapsed time beside our mission time is exact, but costs 6 more bytes each way on links where heartbeats are most of the traffic.

The simulation's invariant allowed 30 s. It now allows 1 s, for the commit by which gateways' counts differ.

That found a fourth hole, in seeds 237 and 562 of 600: elapsed time *can* run fast. A restarted gateway counts on from the last report, so it lags, and the count leaps when a peer's takes over. Both seeds dated a heartbeat 2 s of real time too late.
`Stopwatch` now leaves out each leap of elapsed time that mission time did not share. A stalled commit looks the same, and makes ages read too high by its length for a round trip.
That alone mended neither seed. We had taken a leap and a step for independent, but a step makes every gateway report, which is just when a lagging leader catches up. So a command carries its process's own count, which no report moves.
That left a change of leader and a forward step of the clocks between the same two messages. `ClockTest` now produces it: a heartbeat was dated 423 s after its link was cut, which is 7 s of real time.

## One timer at a time

Each of those mends compared two counts, and trusted that both would not be wrong at once. The rule now compares none. A leader takes the stopwatch by a log entry, and starts its own timer only when that entry has been applied.
Each of its commands carries the entry's position and the time since. A count under any other position is ignored, so a deposed leader's late command adds nothing.

We had rejected counting within one process, since a change of leader in a blackout would lose days. That was wrong: it holds only if the count moves when it is read. It moves with every command, and a leader reports its clock every 10 s.

| option | why it lost, on reading |
|---|---|
| Across a change of leader, count only what elapsed and mission time agree on | A leap and a step of equal size pass, and an outage on machines with no battery makes them equal. |
| A random number for each process, and no entry | The new leader's first command may have been proposed before the old one's last, so some time is counted twice. |
| A lasting offset for each process | Going back to an earlier leader gives back the time that was lost, which is a leap. |

A packet that a deposed leader logs stops the stopwatch, or the holder's next command would add time from before it came. The leader takes it again within 100 ms.

The rule costs one entry for each election, and about 7 bytes on a leader's command. Each election makes ages read up to 10 s too high for a round trip.

## The plan was a clock too

Seed 843087 then dated a heartbeat 2.7 s too late, with a sound stopwatch. Other parties had a new plan first, and took one packet by a shortcut. The reader credited it with the old plan's journey, and that sample stayed the best for ever.
Its trace showed a second way: an island whose clock was fast looked its packets' waits up at the wrong hour, and was 1.2 s out. A hub would pass that on. With real plans, both errors could be hours.

So the table's choice of the plan's earliest arrival was wrong. Only the light time counts now, and not even that for a packet from before the directory's last change.
Ages read too high by the shortest wait at relays, and by the light time for a round trip after each such change.

## What it costs

- About 16 bytes on each heartbeat and reply, and 6 on each acknowledgement, request and control message. These are counted from the layout.
- After a whole origin was down, its zones read too old by that outage, until a heartbeat that follows a round trip. On a link that works one way only, they stay so.
- After a blackout of 14 days, the drift allowance makes ages read 50 s too high for a round trip.

## What is left

An island still trusts its own clocks while they are wrong. When they are set back, it sets back its confirmations from primaries and resolvers too (`SetBack`).
So it does [with a time inside the records of a resolver's name](bugs/clock_set_back_freshens_failing_outside_name.md).
