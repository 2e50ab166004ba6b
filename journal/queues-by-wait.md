# Queues that were bounded by counts

## Lookups behind slow rounds

`retry_storm` holds fence messages for 12 ms, and sends one worker 70,000 lookups a second from clients that ask once more after 20 ms. [An earlier fix](bugs/k61-retry-storm.md) ended the storm itself.
But lookups were late in every second, before the pause too. A worker had at most six batches at the fence, so it could answer 110,000 a second with half of its core idle.
Once it had begun to drop, any query over 4 ms old kept it dropping, and the machine's hiccups made such queries all the time.

`RetryStormTest` models a worker. These shares were on time with rounds of 13 ms, while hiccups took a tenth of the time:

| | hiccups of 5 ms | 10 ms | 20 ms | 30 ms |
|---|---|---|---|---|
| before | 98.0 | 93.7 | 88.4 | 76.8 |
| A: twelve batches while the worker keeps up | 100 | 93.1 | 93.3 | 92.7 |
| B: a slow round is not waited for once a batch has 192 queries | 100 | 95.3 | 90.3 | 79.0 |
| C: dropping ends when two thirds of the time would answer all | 100 | 88.5 | 87.6 | 76.5 |
| A, B and C (e208f2a6) | 100 | 100 | 94.4 | 92.7 |

A alone also broke a case that had passed: with rounds of 5 ms and quick answers, 38% were on time.

Two designs lost. With 24 batches at all times, paced by the worker's measured work (778ffcd4), the queue only moved from the socket into the worker: at four fifths of that higher capacity, with rounds of 12 ms, 23 to 69% were on time.
With 32 batches while it keeps up, a real storm hid in them for half a second, since the socket was always empty and nothing was dropped.

The cost is up to 3 MB more for a worker, and more rounds when they are slow and the load is over about 40,000 a second.

**The script still failed, and no run on real processes showed a gain.** These percentages were late, where 1 is allowed. The two builds ran in turn.

| machine | 18f08f70 | with A, B and C |
|---|---|---|
| a guest with little else to do | 0.7 | 9.4 |
| the same, while its host withheld an eighth to a third of its time | 75, 71 | 99.6, 44 |
| a guest with three times as much work as cores | 6.1, 25, 46 | 19, 99, 7.1 |

The generator fell behind in all but the first figure, so the others show nothing either way. In the first row the host withheld 0.7 s and 9 s. So the change rests on the model alone, and a loss is not ruled out.
So it was taken out again. To try it on an idle machine, start from e208f2a6.

## Updates past capacity

Signed updates waited for the `exchange` thread until 32 MiB were queued, and for the log until 100,000 were. Now one that comes by UDP gets `SERVFAIL` at once if the oldest in either queue has waited 100 ms.

- A short queue is exempt, so an election refuses nothing at ordinary rates.
- Updates that wait for a large transaction in their own zone are not counted. The age of the oldest unanswered update, which we first thought of, would have refused every other zone's meanwhile.
- TCP and HTTP are left to wait. Their clients are slowed by their own windows, and a refusal would break off a long upload.
- The first version checked the key before it refused. That check runs at the priority of lookups, and `exchange` had none. On a crowded core 77 of 3,000 updates a second were on time.

`bench/update-load --seconds 8` sends updates to a lone gateway on one core, from its first moment. 18f08f70 and a build just after 494dc53c ran in turn, on a machine that was busy with other work.
The later build has other changes too, and the refusals and the thread's priority were not timed apart. Every serial agreed with the replies.

| offered a second | saved within 0.5 s, before | after | the longest wait in s, before | after |
|---|---|---|---|---|
| 1,000 | 537; 589 | 978; 987 | 2.14; 2.18 | 0.65; 0.58 |
| 2,000 | 366; 1,602; 1,144 | 1,950; 1,790; 1,840 | 3.67; 1.19; 2.45 | 0.54; 0.69; 0.7 |
| 4,000 | 0; 0 | 3,275; 3,091 | 4.89; 4.13 | 0.99; 0.99 |
| 8,000 | 0; 0; 0 | 6,098; 5,609; 5,999 | 4.68; 5.42; 5.14 | 1.34; 1.39; 1.16 |

![Updates on time against the offered rate](update-load.png)

The cost is that a cold gateway refuses a few updates at rates that it could have served late.

### Version 0.7 beside 0.6

One run of each gave 0.6 948, 1,698, 2,954, 6,107 and 3,759 on time a second, from 1,000 to 16,000 offered. 0.7 had 692, 429, 2,598, 2,856 and 344. So 8884921d and 3e9692a1 then ran in turn, for 10 s each.
A star marks a run in which other work took about a tenth of the gateway's core, or more.

| offered a second | on time, 0.6 | on time, 0.7 |
|---|---|---|
| 2,000 | 1,808; 1,851; 1,673 | 1,682; 1,605; 1,783 |
| 8,000 | 5,174\*; 5,971; 5,386 | 3,860; 5,890; 5,480 |
| 16,000 | 3,496\*; 3,164\*; 2,820; 4,069; 3,241; 5,645 | 237\*; 1,112; 1,821; 2,514; 2,137; 1,113 |

Up to about the core's capacity the ranges overlap. At 16,000 the loss is real, but the limit of 0.5 s magnifies it. In the last three pairs 0.6 saved 5,037 to 6,383 a second, with a median wait of 0.35 to 0.46 s. 0.7 saved 4,280 to 4,683, and its median was 0.48 to 0.58 s.

Our first guess was the log's twin, but its thread was not among the seven busiest at that rate. One profile of each version, of about 200 samples a thread, points to [the guards against delayed changes](delayed-changes.md).
The lease, the rows of `LastChanges` and `SigningOrder` took about a quarter of the state thread, and hashing the client's address, twice, a ninth of `exchange`. They were not taken out to be timed alone.
Nothing was changed: they keep a late update from undoing a newer one, and sparing one hash would gain about 1% of the core. The profiled runs had 4,768 and 379\* on time.

## A second try at the storm, which also lost

On an idle machine, with a generator that kept up, 7845424e had 0.0, 1.4 and 5.7% late. So the fault is ours, and not the machine's.

816aac60 keyed every change on the shortest recent wait, so that nothing changes on a LAN. On a long path a worker gathered queries for under 2 ms, kept as many batches at the fence as it can answer in one round trip,
and dropped nothing until 768 queries stood in its socket. In the model it was at least as good in every case, and hiccups of 10 ms went from 93.7% on time to 100.
On real processes the median fell from 17.4 ms to 15.1 in calm seconds, but **4.5 and 6.1% were late**, in two runs at once on another idle machine. It was taken out.

| also tried in the model | result |
|---|---|
| one more batch for each ms of the path, in overload too | 38 to 49% on time with rounds of 8 and 10 ms |
| never dropping 20 ms after a drop, so that no lookup loses both tries | no gain, and 80% in two cases that had passed |
| a least age of 8 ms | 55 to 90% |

The model is too kind. It charges 3.7 or 6.7 µs for a query, and the script's worker took 9 µs on a busy machine. At that cost it cannot answer 70,000 lookups and their retries, however many batches it has.
With 8.7 µs and random hiccups, every rule that we tried left 3% or more late in the model too. So the next try needs a cheaper way to deal with a repeated query, and not another pace.

## The third try: the allowance for a burst (c94c1d00)

That conclusion was wrong. Both tries had looked at a worker that is already dropping, and much of the harm is done before it starts to.
After 100 calm ms, a worker again takes 8,192 queries before it drops any, so that a stock resolver's burst is answered whole. On a long path any hiccup starts a storm, and the queue grows all through that allowance.
When the dropping starts, it takes over 20 ms of queries at once, and so both tries of many lookups.

These percentages were late in a model like `RetryStormTest`'s, with rounds of 13.3 ms and ten random hiccups a second, of 4 ms on average. Each is 17 simulated seconds.

| µs for a query | 5.8 | 7.3 | 8.8 |
|---|---|---|---|
| before | 2.9 | 4.1 | 6.5 |
| only an allowance of 1,024 | 1.0 | 1.4 | 2.4 |
| only eight batches at the fence | 0.6 | 1.2 | 4.5 |
| only gathering for at most 2 ms | 2.4 | 3.9 | 5.6 |
| all three, with a batch for each 1.4 ms of the path (chosen) | 0.2 | 0.3 | 0.8 |
| all three, and emptying the socket and then dropping nothing for 30 ms | 0.2 | 0.2 | 0.6 |

The last lost, as it left 6 and 8% late in two cases with six tries that had passed.
The model also showed that the worker left the sending of replies out of a batch's wait, which the test had always counted. Without it the chosen rules left 68% late with rounds of 10 ms and six tries, so on a long path it now counts.

All of this applies only while the shortest of 256 waits is over 8 ms, so a LAN is as before. The smaller allowance also needs a drop in the last minute. That is the cost: in that minute, part of a burst of over 1,024 may be dropped.

On a machine with one to four times as much work as cores, the script gave these in turn. The generator fell behind in all, and in the last it sent half of its lookups late.

| late, % | | | | | |
|---|---|---|---|---|---|
| without the change | 11.4 | 9.0 | 17.0 | 16.0 | 15.8 |
| with it | 1.3 | 4.0 | 3.3 | 2.3 | 38.4 |

On idle cores **the script passed three times of three**, and the generator kept up. The builds ran in turn, though c1116320 had two other labs on other cores.

| | late, % | lookups asked twice, of 420,000 | median, ms |
|---|---|---|---|
| c1116320 | **3.4**, 0.5, 0.2 | 59,531, 15,961, 8,255 | 16.9 to 17.9 |
| 9c76087f without the change | 0.5, **1.3**, 0.0 | 8,849, 18,375, 79 | 16.9 |
| 9c76087f | none at all | 0, 391, 0 | 14.8 |

In the second after the pause, 283 to 557 lookups were late, against 5,704 to 10,811. The three rules were timed apart only in the model, and no real network was tried.
