# A gateway counts in the fence before it has a view

## The problem

`gateways_fail_in_turn_in_a_drain` kills one of three gateways every 3 to 5 s, each on a core of its own. A gateway counted in the fence only once its state had caught up, which takes 3 to 9 s there.
So at the next kill one gateway had a perfectly good view, and no majority with which to show it. To reply to a round a gateway needs only a floor.

## Where the floor comes from

| source | verdict |
|---|---|
| the end of its own log | Unsafe. A round can raise a node's floor past entries that it has yet to receive. |
| a floor kept on disk | A sync for each new view, in the path of lookups. Not built. |
| the position of an entry that it commits | No node may ever build a view there, and all would wait for one. |
| a peer's newest view, after that peer's read through the log (84d67813) | Safe with any two gateways up. It stays as the fallback. |
| the highest floor of all the other voters (1a6d54c0) | Safe only if none is silent, and no change of members is unsealed. It is now tried first. |

We first took the fourth to be harmless, since an update forces a view on the others in the same way. A five-minute run showed otherwise. One gateway was 3 s behind in the drain, and the island was waiting for it.
The gateway that had just started took the newest view of the third as its floor. The third was killed 0.7 s later, and all lookups were refused for 2.7 s, until the slow one had reached that floor.
The others' floors force nothing: they cover what was shown, not what was built.

The request travels with the log's messages, not the fence's. So a peer drops it if it remembers a later life of that folder, and the reply can carry the epoch, from which the fence's key is made.
The gateway takes the floor only once the peer's read is in its own log, so the leader has checked that log too. An empty or old folder therefore neither counts nor passes lookups on until it is refilled.

One thing rests on a majority having *built* a view: an entry that fails on a majority is skipped. The fallback makes one gateway show a view that it alone may have built.
So the gateway that takes such a floor refuses to skip any entry up to it. On an island of three that closes the gap. On an island of five, three others could still skip it, if the entry fails on them alone and the first says nothing for 2 s.
A gateway that joined with its own newest view could already do that. [One rule](failed-entries.md#shown-or-skipped-never-both) has since replaced that refusal, and closed both.

## The proof

The simulation's ending `Turns` leaves a minority behind and starts the others again with a state loop that never moves. `checks/plant "a returning gateway"` plants these.

| planted | caught by |
|---|---|
| a floor of zero | `P2_NEVER_OLDER`, seed 15 |
| a floor that is given with no read | `P2_NEVER_OLDER`, seed 41 |
| counting before the other voters have replied | `P3_SAVED_STAYS_SAVED`, seed 41: a view from before an acknowledged update |
| no floor until there is a view | `P5_LOCAL_NAMES_AT_ONCE`, seed 15 |

`FenceSimulationTest` also gives half of its restarts a floor from a peer, among changes of members. 300 seeds passed.

## Passing lookups on

A gateway with a floor uses the path that one which is left behind already had, so the client's address reaches the peer, and tickets go to the right inbox. `/healthz` still fails until it has its own view.
It costs the returning gateway a fifth of its core. These are its ms of CPU by thread, averaged over 54 returns on one core in that test:

| age | `state` | the compilers | the main thread | `dns`, `fence`, `fence-port` | `peer-in`, `peer-out`, `raft` |
|---|---|---|---|---|---|
| 1 s | 10 | 316 | 491 | 0 | 99 |
| 2 s | 293 | 524 | 565 | 112 | 326 |
| 4 s | 819 | 876 | 594 | 791 | 443 |
| 6 s | 1,267 | 1,270 | 694 | 1,368 | 539 |

## What else the test showed

These were found in single runs on a machine that was busy with other work. The generator fell behind in them, so they show causes and no verdicts.

| seen | change | by itself |
|---|---|---|
| The gateway that had just started often won the election. It then had nobody to ask for effects, and gave none to the next. | It takes effects from any peer that is back, and hands the leadership to it (22bc3770). | Not timed alone. Before, such a gateway was left with 40 to 82 entries of the drain to apply cold. |
| Each start unpacked RocksDB's library. | It is unpacked with the start-up cache (f7134a3e). | `raft` in the first 2 s: 208 ms to 83, over 12 starts each |
| Passed lookups are signed, and only optimised code has the SHA instructions. | a low threshold for that method (f7134a3e) | `fence` and `fence-port` at 6 s: 627 ms to 602, which is within the noise |
| HTTP started in the middle of the return. | It waits for the view, up to 4 s (67875110). | the main thread at 4 s: 646 ms to 594. Callers of HTTP wait meanwhile. |
| No gateway lived long enough to write a checkpoint, so each start redid more. | Checkpoints are due by their size (67815fab). | own effects: up to 4.8 s, to up to 2.5 |
| A gateway that had only passed lookups on got all of them at once, and interpreted that code for up to 1.5 s while its compiler starved. | The quick compiler has the priority of writes (fd052f3a). | Not timed alone. |

The first second is the JVM, the config's parser, TLS and linking native calls, in pieces of under 100 ms each. Nothing was gained there.

## Results

**The test did not pass on these builds;** [later ones](returning-in-a-draft.md#gateways-killed-in-turn) did. Its generator fell behind in every run of the new code, so none has a verdict, and each had windows far over the limit of 1%. No other rule of the record was broken in any.

| build | machine | seconds | late in the worst 10 s, % | windows over 1%, without the first |
|---|---|---|---|---|
| 18f08f70 | lightly loaded; judged | 70 | 6.8 | 2 of 6 |
| 84d67813 | busy | 70, twice | 45; 2.3 | 1 of 6; 2 of 6 |
| f7134a3e | busy | 70 | 1.9 | 1 of 6 |
| 67875110 | up to twice as much work as cores | 300 | 29 | 9 of 29 |
| fd052f3a | up to three times as much | 180 | 30 | 4 of 17 |
| 18f08f70 | a third of the time withheld by the host | 70, three at once | 97 to 99 | 17 of 18 |
| 6f39e007 | the same | 300, three at once | 92 to 100 | 67 of 87 |

On one core a gateway counts after 1.5 to 2.4 s, and later on a crowded machine, against a target of 1.5. Lookups are still lost when two returns in a row take longer than two turns, since no gateway then has a view.

`bench/come-back --seed 73 --misses 0 --away 15` ran three times at once for each build, at full size, on a guest whose host withheld a seventh of its time. The later build also has the cheaper edits and tickets.
No answer was wrong and no serial older. The generator kept up in one run of six.

| seconds from the start | target | 18f08f70 | 6f39e007, through a peer | 6f39e007, from its own table |
|---|---|---|---|---|
| idle | | 2.2, 2.9, 2.1 | 1.8, 1.6, 1.5 | 2.1, 1.9, 1.7 |
| 15 s away in the drain | 1.5; 3 from its own table | 6.8, 7.4, 8.5 | 1.6, 2.6, 2.2 | **9.1, 9.2, 7.6** |
| an empty disk | 3 | 6.0, 5.1, 5.0 | 4.4, 4.5, 3.8 | **5.8, 6.1, 5.4** |
| the highest peak of memory, MiB | | 579, 539, 558 | | 657, 637, 687 |

So the first answer comes three to four times sooner, and the gateway's own table no sooner, and perhaps later. Passing lookups on takes CPU from the return, which is the likely cause, but it was not timed apart.
Next to try: pass only as many as leave the state loop its core, and refuse the rest.

## What the second reading found

The lower floor rests on each round having raised its sender's floor before a peer replies. `Rounds` sent the probe first, and raised its own floor on the next line.
A worker that stalled between the two, while that peer replied and restarted, could show a view that neither peer's floor had reached. The simulation cannot stall a thread between two lines, so no seed shows it. The floor now rises first.
