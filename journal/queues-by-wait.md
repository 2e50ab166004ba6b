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

The script still failed on a busy machine, with 3.6 to 29% late against 11 to 57% before.

## Updates past capacity

Signed updates waited for the `exchange` thread until 32 MiB were queued, and for the log until 100,000 were. Now one that comes by UDP gets `SERVFAIL` at once if the oldest in either queue has waited 100 ms.

- A short queue is exempt, so an election refuses nothing at ordinary rates.
- Updates that wait for a large transaction in their own zone are not counted. The age of the oldest unanswered update, which we first thought of, would have refused every other zone's meanwhile.
- TCP and HTTP are left to wait. Their clients are slowed by their own windows, and a refusal would break off a long upload.
- The first version checked the key before it refused. That check runs at the priority of lookups, and `exchange` had none. On a crowded core 77 of 3,000 updates a second were on time.

`bench/update-load` measures it.
