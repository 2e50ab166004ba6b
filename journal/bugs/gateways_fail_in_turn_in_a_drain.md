# Lookups are late when gateways are killed in turn

KC11, with KC12 and KC13. Scripts: `gateways_fail_in_turn_in_a_drain` and `cold_gateways_miss_lookups`. Found by the independent record of the promises. **Two causes are mended, but the first script still fails on idle cores, in one run of three to two of three, and KC12 and KC13 are open.** [Later runs](../returns-on-one-core.md) show which seconds fail.

## What the records show

We lined up every reply with the gateways' logs, their threads' CPU time and their pauses. The runs had six cores of a busy machine, where the script asks for seven idle ones.

| build | kills | late in each 10 s, % | generator kept up |
|---|---|---|---|
| b7f7baa8 | none | 1.99, 0, 0, 0, 0, 0, 0 | yes |
| b7f7baa8 | in turn | 12.5, 0.48, 3.36, 0, 0.06, 0.15, 0 | yes |
| b7f7baa8, traced | in turn | 10.0, 11.1, 1.15, 0.02, 0.03, 7.84, 0.04 | no |
| with both fixes, traced | in turn | 17.7, 11.6, 1.94, 0, 2.86, 40.1, 0 | no |

The listed cause, that the next kill comes before the last gateway has a floor, was behind none of the late windows of b7f7baa8. Nearly all were bursts of 20,000 lookups a second, while one gateway was dead, one was returning, and the third was a few seconds old.

| cause | evidence | state |
|---|---|---|
| The returning gateway queued 512 passed lookups. | They came back after 50 to 130 ms. The client had by then asked the peer itself, which answered twice. | Mended. They came back after about 15 ms. |
| The returning gateway won the election, and handed over 0.2 to 0.6 s later. | Four of the first run's elections, in or beside its late moments. | Mended, unless its log is the longer one. |
| The one serving gateway runs cold code. | Its lookup thread had about 40% of the core, and the optimising compiler 5%. Its own answers took 30 to 60 ms, on top of 20 ms at the dead gateway. | Open. |
| Collections on one core | 20 to 90 ms, during which neither of the two gateways can end a round | Open. |
| A start or a return outlasts the next kill. | In the last run no gateway had a view for 1.7 s. Refusing a burst takes a fifth or more of a starting gateway's core. | Open. |

**KC12** is the first window. Three gateways that are 3 s old meet 20,000 lookups a second with code that has never run, and their sockets overflow for about a second.

**KC13** has the same root. A gateway falls behind in such a burst or in a pause, and has more to pass on than comes back. We counted the refusals by their source: most were by `Passing.isFull`, then for the worker's lack of room, and fewest by `Passing.expire`, the listed cause.
In the run without kills, 1,071 of 562,000 lookups were refused, and no local one of those was late. Holding them for the gateway's own view would end the refusals, but is slower for a client that has another gateway to ask. It was not built.

## The fixes

`PassingRoom` gives a gateway that is catching up a window, which grows while answers take under 10 ms and shrinks when they take over 20. A first form grew up to 20 ms, and overshot in its test.
In `Elections`, a returning voter stands 120 ms after the others.

**Tests.** `PassingRoomTest`, and `ReturnTest.aNodeThatIsStillReturningLeavesAnElectionToItsPeer`. Both fail without their fix.

**Cost.** A returning gateway refuses more of a burst. If its peers are over 5 ms away, each worker passes at most 64 lookups at a time. An election that only a returning gateway can win takes 120 ms longer.

**On idle cores.** The unchanged script ran on eight cores of an idle machine, with the two builds in turn. The later one has other fixes too, and these two were not timed apart.

| build | late in the worst judged 10 s, % | in the first 10 s, which are not judged | refused with no fault |
|---|---|---|---|
| b7f7baa8 | **1.40, 3.21,** 0.35 | 12.7, 9.7, 10.3 | 8,405; 4,148; 2,647 |
| d66f0c0f | 0.05, 0.10, 0.31 | 10.8, 12.4, 14.7 | 6,426; 4,118; 5,539 |

**Not tried.** Rehearsing lookups before a start ends, a lower priority for the worker while it can only refuse, and promoting a start's objects at their first collection.

## What an independent check then tried

An independent check killed the leader of a real island four times just after a follower had returned, once with 3,000 lookups a second at that follower. Each death cost one term, and no reader saw an older serial. The cores were shared and no backlog drained, so lateness was not judged.
