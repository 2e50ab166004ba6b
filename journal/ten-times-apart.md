# Ten times the size, on separate machines

## The question, written first

One idle machine now [passes the day](checkpoints-by-change.md#at-ten-times-the-size). But over loopback a refill or a return shares no queue with the lookups, and a round trip takes no time. Version 0.6 failed on separate machines in just those ways: 5.7% of lookups were late while two gateways were silent, and 99.6% in a refill.

Do the paced refill and the shorter gathering keep that under 1%, at 100,000 lookups a second and the stock 2 Mbit/s? How long do a return and a refill take there, beside a plain copy over the same network?

The plan is 74 cores on 16 machines for about half an hour: five gateways, Earth, and ten clients that each make and check a tenth of the workload.

## The answer: it does not pass there

The day ran once, with [the overlapped return](overlapping-a-return.md), [the sweep](gaps-between-shards.md) and [the refill's own connection](paced-refills.md#the-probe-had-timed-the-copiers-own-work). It took 41 minutes, of which 9 were idle. Each gateway had four cores of an eight-core virtual machine, and one of the five was down.
Packets pass through a tunnel that uses the machines' cores, with an MTU of 1500 and a round trip of 3 ms.

Nothing was wrong. 60 million lookups had no wrong answer or older serial, 533,274 tickets were each answered once and rightly, and every gateway's 31,988,389 records had the model's digest.

*Echo* is a light probe of a bare UDP echo on the gateways' machines, with no retries. *Stolen* is the CPU that the host withheld from the worst machine, in % of one core.

| phase | late in the worst 10 s, % | the echo's | stolen |
|---|---|---|---|
| the drain | **5.6**, at its start; 0.1 to 1.6 from 25 s into it | 2.4 | 215 |
| the leader is killed, and returns after 15 s | **8.1** | 3.5 | 143 |
| no fault, for two minutes | **88** | 49 | 256 |
| its disk is emptied | **89** in the first 20 s; then 2 to 45 | 30 | 196 |

**The echo itself was over 1% late in 322 of 596 windows,** and the day in 454. One of the two worst spells came with no fault at all. So this run cannot say how much is ours: the echo waits in the same tunnel that our retries fill.
Unlike 0.6's, each storm ended by itself, the refill's too. The gateways used 1.1 to 1.2 of their four cores. The gain of the shorter gathering for [two silent gateways](two-silent-gateways.md) is not shown either.

| | target | 0.6 | now |
|---|---|---|---|
| a killed gateway answers through a peer; from its own table, s | 5 | 15 to 17 | 2.5; **7.3** |
| an empty one, s | 20 | 61 to 237 | 173; **257** |
| bytes written for an edit | 250 | about 1,000 | **290 to 303**, of which 56 are the tickets' journal |
| peak MiB | 2,200 | 3,100 | **2,233 to 2,377** |

A plain copy over the idle network ran at 150 MB/s, so the zones alone would take 10 s. The refill's 3,189 MiB took 167 s: the network's queue was long without it, so the pace stayed near its least. That is what it is for.

The gateway then needed 84 s for a gigabyte of effects. Its log showed one fault of ours. A draft gives up waiting for effects after an idle second, and that second now began with the load and not after it. So the draft was shown with no effects, and all were redone the slow way.
The wait now begins when the load ends. The smaller send buffer may have slowed those effects too. Neither has been measured there again.

## On one idle machine

`bench/ten-times-day --seed 67 --link-rate 5e6` ran once on b08c8642f, and passed. The link was a quarter faster than in [the last run](checkpoints-by-change.md#at-ten-times-the-size), to fit the time that we had. So there was a quarter more to catch up with.

| | target | before, at 4 Mbit/s | now, at 5 |
|---|---|---|---|
| late in the worst 10 s, at 200,000 a second | 1% | 0.23% | 0.13% |
| tickets checked | all | none | all 520,512 |
| a killed gateway's own table, s | 5 | 8.8 | **8.7** |
| an empty one's, s | 7 | 21.6 | **21.3** |
| bytes for an edit | 250 | 250 | 237 |
| peak MiB | 2,200 | 2,378 to 2,583 | **2,286 to 2,603** |

**So the gains of the trials did not show in the whole day.** We had expected about 5, 11 and 2,250.

- **The return** had its own effects at 2.7 s and its state loaded at 6.4. It then needed 2.2 s to catch up with what had come meanwhile, since effects are redone more slowly once the draft is shown. Passing lookups on took 7 s of CPU again.
- **The refill** copied 3,338 MiB in 11.8 s, and TLS took 8.8 s of one thread. That is 380 MB/s, where the trial had 900. So here the limit was that thread and not the pace, and two connections are the next thing to try.
- **The tables** took 1,640 to 1,880 MiB, and 2,000 just after the return. But all else grew from 330 MiB to between 450 and 600, as the drain went on and tickets piled up. The trials had no lookups and no tickets, and we did not break that down.
