# A cold start

## The problem

10 to 15% of lookups were late in the first 10 s after all gateways had started. We had put that down to seconds of slow code.

A rig restarted three gateways at full size, each on one core, and began 20,000 lookups a second and a drain at their first answer. It counted by tenths of a second.
**All the lateness lay in the first second, of which every lookup was late.** With no drain and no misses it was the first half. A worker links its native calls and interprets its first batches, clients ask again after 20 ms, and the load is then several times what was offered.

## Options

| option | verdict |
|---|---|
| profiles in the start-up cache | [Tried](jvm.md#the-start-up-cache) [three](batching-lookups.md#taking-the-tuning-out-499bdbf) times before, and not again. They cannot be limited to lookups, so they set all that the rehearsal ran compiling. |
| drop old queries sooner while cold | Not built. It would shorten the storm but not prevent it, and would lose a real burst on a slow machine. |
| look up real names through the gateway's own port | It can begin only once the gateway answers, which is too late. It would also count as use, and show in the metrics. |
| hold the first answer back until a warm-up has ended | Not needed. It would only move the wait. |
| **3,200 made-up lookups on another thread, from the start of the process** | Chosen. |

`LookupWarmUp` sends them through a socket on loopback, and answers from a zone of 40 names. That is enough for the quick compiler, and far below the optimising one's thresholds, so the made-up zone hardly shapes the final code.
It takes 0.2 s of CPU, and ends while the gateway still opens its store and waits for a leader. A small site skips it.

## Results

The rig ran in turn on a busy machine. Its generator shared a core with a relay that was just as cold, and sent 2 to 9% of the lookups late, so these are no passes. No answer was wrong.

| | late in the first 10 s, % | seconds to the first answer |
|---|---|---|
| no warm-up | 9.8, 8.7, 9.9 | 3.0, 2.3, 2.9 |
| the warm-up | 0.15, 0.15, **3.0**, 0.07, 0.07 | 3.3, 3.2, 2.9, 2.8, 2.6 |
| the warm-up, and [the ranks of a rush](lookups-first.md) from the start | 0.13, **6.8**, **3.2**, 0.34 | 3.6, 3.3, 3.1, 3.4 |

On one core the first answer comes about 0.3 s later. In the run with 3.0%, refusals ran high for 0.3 s, as they do while only one gateway has a view.

We had expected the ranks to help a cold gateway, and they hurt. A short stall counts as a rush. The compiler and the cold ticket threads then took the worker's core, and the lowered state loop fell behind. So ranks now wait until a gateway is 4 s old and answers from its own view, and the compiler comes first only if slow workers take a third of a core.

Near the limit, one follower on one core took 75,000 lookups a second from its start, once each way. With neither the warm-up nor ranks, over 5% were late in nine of its first 13 seconds. With both, that was so in the first two.

## Cold misses

With 9% of misses, and updates, transfers and HTTP beside them, 6.5 to 8.9% of lookups were still late in the first 10 s, in seven runs of `checks/record` on an idle machine. All refusals fell in the first 4.6 s.
A profile of those seconds had each core full. A fifth was interpreted code, a sixth the quick compiler, and a twelfth the optimising one. The code is spread wide: folds, Raft, feeds, TLS, updates and HTTP.

**One follower's state loop falls behind, and passing makes that worse.** It passes lookups after 2 ms, to peers that are as cold. Its fence thread then took 10 to 18% of the core, against 2 without passing, and outranks the state loop that it waits for.

| option | verdict |
|---|---|
| **Wait for the own view as long as passed lookups have lately taken,** from 2 to 40 ms | Built (c5b3e018), and taken out. Quick peers are still turned to at once, and no gateway needs to know that another is cold. A fixed 60 ms in the first seconds would slow a gateway that returns to warm peers. |
| **The state loop at the workers' priority** for 6 s after a gateway has joined | Built (9c780800), and taken out. With the first, the fence thread took 4 to 7%. |
| **More kinds of request in the rehearsal** for the start-up cache | Chosen. About 300 classes were loaded or linked under load, which was 4% of the CPU, much of it on the state loop. Those for passing still are. It was not timed alone. |
| a made-up island that issues and folds tickets | Not built. It would cover a third of the cold code. A starting gateway has no idle time, so it would put off the first answer by over a second, in which every lookup fails. |
| less inlining in the quick compiler; no counting while the other compiler has work; a low priority for that one | No gain that two runs each could show. |

On a guest at a load of 60 to 120, each gateway had one core and all else shared a fourth. These are the refusals in the first 5 s of ten runs each, in turn.

| | refusals |
|---|---|
| before | 326, 84, 4,026, 1,572, 665, 503, 801, 1,518, 18,101, 10,386 |
| with the first two options | 11, 22, 0, 0, 201, 74, 1,103, 216, 16,955, 534 |

Late lookups varied from 0.3 to 96% with the guest's other work, for both, so those runs say nothing of them.

**On the idle machine they gained nothing.** With both, the first 10 s had 13.6, 8.8, 7.8 and 6.3% late, and 9,600 to 20,800 refusals, where seven runs had had 5,000 to 19,000.
Kills in turn had 40.9, 0.97 and 55.5% late, where six earlier runs had had 0.07 to 27. Other changes lay between those builds, so that may have another cause. An independent check had also noted that 40 ms is twice a retrying client's patience.

Our own rig had misled us, probably because its other islands and its clients starved on their one core, and so gave the gateways less to do. **The target of 1% is missed.** A cold core is simply full, so what is left to try is less work in those seconds, and not another order.
