# Retries can keep an island from recovering

**Partly fixed.** K61. Found by an earlier check.

**How it showed.** On separate machines, at 200,000 lookups a second, 99% were late after the leader's death, until the load stopped. That was on 9793e0a.
`checks/mended/retry_storm.py` showed it on one machine, with a relay that holds fence messages for 12 ms. At 70,000 a second, any hiccup began a storm in which 98% of lookups were asked twice, for good.

**Cause.** A worker has at most six batches at the fence, so slow rounds bound its rate. `Shedding` allowed 12 ms in the socket whatever came after. With the round that is over a client's 20 ms, so each answer went to a query that had been asked again already, and the doubled load kept the queue long.

**Fix.** The time that the last batch took counts against a whole wait of 16 ms. An overloaded worker spaces its batches evenly over that time, and has no new allowance for a burst just because dropping has emptied its socket.

**Test.** `RetryStormTest` is a model of one worker and its clients, steered by the real `Shedding` and `WorkerPace`. At 80% of capacity it stalls for 1 s, and judges the second that begins 2 s later. These shares were on time, at 6.7 µs of work for a query:

| round | before | the whole wait alone | and no new allowance | and even gaps |
|---|---|---|---|---|
| 5 ms | 100% | 100% | 100% | 100% |
| 10 ms | 100% | 100% | 69% | 100% |
| 12 ms | 43% | 60% | 73% | 100% |
| 14 ms | 31% | 68% | 97% | 100% |
| 16 ms | 34% | 49% | 39% | 95% |

**A wrong guess.** Judging the whole wait was not enough, and by itself made some cases worse: at 8 ms and 3.7 µs, 46% were on time where all had been. Six batches that are taken together leave together, so what arrived meanwhile was all dropped, and the next batches went half empty.

**Cost.** With slow rounds an overloaded worker drops sooner.

**The script now passes on idle cores,** after [a later change](../queues-by-wait.md#the-third-try-the-allowance-for-a-burst-c94c1d00).

**What this fix left open.** On three cores of a busy machine the script's retries fell from 98% to about 27%, and its late lookups from 20 and 26% to 7 and 8%, where 1% is allowed. With rounds of 11 ms and 65,000 a second it was 4% twice, against 4% and 15% before.
We could not tell the machine's share of that from the product's, and the generator was too slow there for six attempts. Rounds of 16 ms or more still miss the target in the model. Fence messages that share a full network queue with queries, as on the separate machines, were not tried.

**An independent check reports:** "I flooded a gateway with fast rounds at 20,000 to 400,000 lookups a second, and sent it bursts of 8,000, beside the build before the fix, and did not try slow rounds."
