# Misses that wait less for memory

## The problem

Removing misses raised the worst day's rate by over a third, and they made about half of a gateway's garbage. A miss cost each survivor about 45 µs at 4,800 a second, against a target of 20.
**The target is missed.** About half of the cost is paid by the round or in the kernel, and these changes leave that alone.

All figures here are from a guest at a load of 30 to 300, unless they say otherwise. Only large steps count.

## Where it went

One survivor, with the link shut, in µs for each miss of the island. It was profiled 32 s into the load.

| part | µs | paid by |
|---|---|---|
| two synced writes | 5.9 | the round |
| TLS and its sockets, in and out, with the wakings | 8 | the round |
| the state loop's polls, Raft, and trying the dead peer | 7 | the second |
| the fold | 8.8 | the miss |
| judging, of which the expected time is three fifths | 4.5 | the miss |
| replying, of which the kernel is 3.4 | 4.6 | the miss |
| the lookup worker | 2 | the miss |
| the compilers | 11 | the first minute |

We expected objects and futures to matter most. They were under a tenth. The fold and the judging are some thirty reads of memory that each wait for the last, in filters, counts and the cache of requests.

## What each change gained

These are each change's own part of a profile of a drain, in % of a core, from one run before and one after.

| change | before | after |
|---|---|---|
| One `sendmmsg` for a batch's replies | 2.7 | 1.7 |
| One future for a miss and not five, with its text written into a kept array: replying | 1.1 | 0.8 |
| The cache of requests has two buckets of eight for a name, and grows before it forgets: finding a request when judging | 1.4 | 0.9 |
| Counts in one array, tables that were never used passed over, and 64 tickets' reads made together | see below | |

The last were timed together with the cache, by `TicketBenchmark` with 400,000 misses of 200,000 names from 20,000 hosts. Old and new ran side by side, twice. Each figure is a fifth of a run, without the first.

| issuing and folding, µs of the loop | |
|---|---|
| before | 16.0, 16.9, 19.3, 14.4; 13.6, 12.8, 14.7, 15.7 |
| after | 15.2, 12.0, 10.8, 11.2; 11.3, 11.3, 9.6, 9.4 |

## On an idle machine

`bench/misses --shared --scale 0.2 --seed 52 --rate 20000 --misses 4800 --seconds 15` ran twice for each build, all four side by side on an idle 32-core guest. The later build also has other work, such as new flags for the compiler.

| µs a miss on each gateway | bc618257 | c257fcb5 |
|---|---|---|
| all three up | 55.8, 55.8 | 47.7, 47.9 |
| the leader dead | 44.4, 42.7 | 38.5, 38.1 |

That is an eighth less, and nearly twice the target.

## What failed, or was not built

| idea | result |
|---|---|
| Direct writes for the journal | Two synced writes took 440 µs of CPU either way. A thread that wakes and writes with no sync takes 130, so the cost is in sleeping four times. |
| One synced write a round | Not built. The second is what [shows an older journal](bugs/older_tickets_folder_after_power_cut_goes_unseen.md). Writing records in turn to two folders would still miss the newest. |
| Flat arrays from the socket to the fold | Not built, once the profile had put objects at about 3 µs. Taking turns and joining repeats need a miss to outlive its batch. |
| Taking the first free slot in the cache of requests | It lost 2% of 200,000 names while it grew. The emptier bucket loses fewer. |

The round is what is left. It comes 75 times a second because a client retries after 20 ms, so 20 µs needs about 20,000 misses a second, or a journal that rides on the fence's datagrams.

## Refusals

A refusal costs 5.5 µs, mostly to send it, and lookup workers run ahead of tickets. [Earlier work](overload-of-misses.md) turned down silence, since every refused host would wait for a timeout. Now the first 5,000 a second are told, and the rest dropped. A small overload is as polite as before.

`overload_makes_every_ticket_late` was made to offer 108,000 a second to one core. Tickets on time rose from 9,000 a second to 24,000, in one run each. An earlier run without the change had 17,000.
At twice its own measure of the capacity it passed four runs of four, with one, two or eight addresses for that measure. It got 1.2 to 1.5 times a capacity of 21,000 to 26,000, so that was measured too low. The build without the change passed once and failed once, when a flood's refusals had been counted as capacity. On the idle guest it failed, with 0.17 of 66,000.

## Two things that were only measured

**Search lists.** A fetched name now looks in the table of recent failures once for each label past its second. In a loop of 256 queries that took 0.07 to 0.12 µs, and up to 0.56 with the caches emptied and five labels. Version 0.6 pays nothing, and a whole lookup takes about 7.
A smaller filter in front would fill up at a busy gateway, so it stays. Names of whole zones pay only at a wildcard.

**The bytes of an answer.** `answering_tickets_writes_more_as_they_grow` still fails: 480 bytes each for 50,000 tickets, and 670 to 715 for 500,000. The small run is too short to flush a table, which is 66 of the difference.
Index runs are about 40, and larger effects, logs and checkpoints the rest. The one row for each held name is in most of these. Keeping it in the zone's table would remove it.

## The next largest

A survivor in a drain of 63,000 edits a second, with 4,800 misses, took 76% of a core after these changes and those to the compiler's flags. It had taken 104, at a like load of the guest.

| % of a core | |
|---|---|
| applying the drain, which is [flat](cost-of-an-edit.md#the-state-loop) | 12 |
| the journals' rounds, apart from their misses | 8 |
| the link's thread, which wakes for each packet in code that is never optimised | 7.5 |
| judging and replying | 6.5 |
| folds and requests | 5 |
| checkpoints | 5 |

## What an independent check tried

It sent 6,000 misses from 200 addresses to three gateways, and killed the leader midway. Each had one ticket, repeats got the same, and 2,000 sampled answers were right. It did not try an overload, or a drain that yields.

## A second pass

On a worst day at 400,000 lookups a second, misses took about 25 points of a survivor's 200. We profiled again, with the link shut and the leader dead, on a guest at a load of 40 to 190. The profile is flat: no leaf of ours has 3%.

| change | gain |
|---|---|
| **Flat arrays from the showing to the fold.** A miss had kept some 22 objects for half a second, and each young collection copied them. A repeat in that time now goes through a round, and finds its fingerprint in a table. | What survives a collection in a drain fell from 2.3 to 2.5 MB to 2.05, in one run of two gateways each. No change of CPU could be seen. |
| **A closed port is dialled once a second,** after two seconds, and at once when a member connects. | That thread fell from 0.8 points to under 0.3. |
| **The forecast for unsent names is kept for up to 2 s,** not 250 ms. | It was 0.7 points of the profile. Not timed afterwards. |
| **Rounds of up to 512** while many addresses wait. | A round's syncs were an eighth of an overloaded core. Not timed afterwards. |

**The largest part is code that is not optimised yet.** A round's code runs 80 times a second, and the optimising compiler waits for 50,000 calls, which is ten minutes. Until then it counts every branch. That code was a third of the time of the threads that serve misses.
So a benchmark of a minute overstates what a miss costs a gateway that has been busy for longer. These are two followers of one island, with different flags, in % of a core. The threads are the peers' input, the tickets and the state loop.

| flags | those threads: usual, and with the flags | the compilers | verdict |
|---|---|---|---|
| 600 calls for the optimising compiler; seconds 15 to 27 | 40.5, 32.4 | 13.2, 22.0 | A fifth less, but the compiler takes all of it in that time. Near the limit it gets no core. |
| Java's usual 5,000, in a drain; seconds 9 to 31 | 54.6, 51.3 | 18.9, 23.8 | the same |
| the quick compiler alone, with no counting | 39.0, 42.3 | 12.3, 2.2 | The fold is half as dear again. |
| profiles in the start-up cache; seconds 5 to 30 | 24.0, 23.1 | 5.6, 6.3 | 4%, [as before](jvm.md#the-start-up-cache), for 6 MB more |

The counting code lies in some 70 classes, half of them the JDK's, so thresholds for chosen classes would catch little of it.

| not built | why |
|---|---|
| flat batches before the showing | Those objects die young, and cost the worker under 1 µs. |
| longer pauses between rounds | A miss that first tried a dead gateway has 30 ms left, and one that waits 20 ms is asked again at the other, which doubles its cost. |
| the journal on datagrams | TLS and its sockets are 4 points of 28, and the kernel would keep half. |
| one flush for the record and its mark | A power cut could leave the mark alone, which reads as a lost record. |
| a batch for one peer only | It saves nothing once a gateway is dead, which is when the day fails. |

**Overload.** With 83,000 misses a second offered to one core, a dropped one cost about 2 µs, two thirds of it in the kernel. That leaves little to gain.
The first form of `overload_makes_every_ticket_late` takes its capacity from one address, whose refusals count. So it asks for about all the tickets that the core can give, and passes or fails by chance. Our copy still uses two addresses.
We tried offering it the first form's load as well. Its generator fell behind both times, on a busy guest, so that was not kept. The first form gave 0.41 of a supposed 92,000 there, which is 38,000 tickets a second on time. Later it passed, with 0.57 of 63,000, and our copy with 1.29 of 27,700.

An independent check ran two small worst days in which half of the lookups missed, with a gateway killed in each. Their 111,000 tickets were each in one inbox, and right. It found no test of the larger rounds or of the forecast's age, and both now have one.
