# Where the time goes

## The question

Earlier entries each profile one path. None says, for the main job as a whole, whether the gateways are busy, waiting, or held up by a last slow one. That decides what to speed up.

## The method

`bench/worst-day --seed 6101 --phases` runs the day at the customer's full size: 2 million names, 3 million edits, a 2 Mbit/s link, and three gateways of two cores on each island. The leader at Tharsis is killed 10 s into the drain.
It ran at the customer's 20,000 lookups a second, and with `--rate 300000 --threads 10`, in turn, three times each, on an idle 32-core EPYC guest. The product was 8884921d. The whole job fits that machine, so no others were needed.

Ten times a second the harness reads each gateway's serial, the emulator's counts, and every thread's counters in `/proc`.

- *Computing* and *awaiting a core* are the scheduler's own counts.
- *Sending* is the kernel's time on the threads that use sockets, so it includes receiving.
- *On disk* is how often a thread was seen in uninterruptible sleep. That is about 450 samples a drain, so it is good to a few points.

All six days passed, with no wrong answer, older serial or refusal, and every ticket was read and right: 16,831 a day at the low rate, and about 250,000 at the high one.

## The table

Times are the median and the range of three days, in seconds from the start of the phase. The use is a gateway's mean up to the moment when 90% of the work was done, in % of one core. A gateway has 200.

An island has only three gateways, and they move in step, since the fence lets none show an older serial than another has. In every phase of every day, the first and the last finished within 0.1 s of each other, which is one sample.
So half, 90% and all of the *machines* finish at the same moment, in the column "all". The two columns before it are for half and 90% of the *work*.

| phase | half | 90% | all | the limit | computing | sending | on disk | awaiting a core | idle, and waiting for |
|---|---|---|---|---|---|---|---|---|---|
| Earth saves the 3 million edits, from one client | 17.5 | 28.0 | 30.8 (30.6 to 31.6) | 0.8, and parsing | 111 | 3 | 8 | 43 | 86: not traced. The client sends one 2 MiB call at a time |
| Earth sends the backlog | 25.1 | 44.6 | 49.5 (49.5 to 49.6) | 36 | 14 | 1 | 0 | 5 | 185: the link |
| light crosses | | | 1,320 | 1,320 | | | | | skipped by the lab's clock |
| Tharsis applies it, at 20,000 lookups a second | 25.4 | 45.1 | 50.1 (50.0 to 50.2) | 36 | 45 | 13 | 4 | 23 | 142: the link |
| the same at 300,000 | 25.6 | 45.6 | 50.5 (50.5 to 50.6) | 36 | 79 | 89 | 6 | **169** | 32 |
| the killed gateway returns, after the load, at 20,000 | | | 6.0 (6.0 to 6.4) | about 1.5 | 154 | 3 | 0 | 110 | 43 |
| the same at 300,000 | | | 5.6 (5.2 to 7.7) | about 1.5 | 155 | 4 | 3 | 109 | 41 |

"Idle" is 200 less computing and sending. The waits for a disk and for a core are summed over threads, so they overlap it.

| single requests in the drain, ms | typical | the slowest 1% take over | the slowest 0.1% | the limit |
|---|---|---|---|---|
| a held name, at a gateway that survives, at 20,000 | 2.6 | 5.5 (5.4 to 5.6) | 8.4 | under 0.1 |
| the same at 300,000 | 1.9 | 10.0 (9.7 to 10.5) | 18 (17 to 27) | |
| a miss, until its ticket, at 20,000 | 11.3 | 23.6 (23.6 to 24.1) | | about 1 |
| the same at 300,000 | 13.8 | **50** (50 to 60) | | |
| every lookup, those sent to the dead gateway too, at 20,000 | 3.3 | 24.6 | 33 | 20, the client's timeout |
| the same at 300,000 | 2.4 | 27.6 | 40 (40 to 46) | |

A ticket's answer takes a round trip of 2,640 s, which the lab skips, so it was checked and not timed.

### How the limits are counted

| limit | count |
|---|---|
| 36 s | The generator draws about 9.1 MB of randomness for its edits, which no encoding can shrink. That takes 36 s at 2 Mbit/s. |
| 0.8 s | A bare loop changes a name in 0.28 µs. It parses no JSON, and no floor for that has been measured, so this limit is too low. |
| 1.5 s | A JVM starts in 0.35 s, the bare loop applies the 2.4 million missed edits in 0.7 s, and about 0.4 s is allowed for reading the checkpoint. |
| 0.1 ms; 1 ms | Two wake-ups of 25 to 47 µs and a reply; the same with one sync of 0.2 ms at two gateways and a round between them. Both are calculated. |
| 600,000 a second | A bare echo on the same sockets and cores, from an earlier measurement on such a guest. |

## What it says

**The catch-up is the link, and nothing else.** The last byte arrives at 49.8 s, and the last serial shows 0.3 s later, at both rates. Earth's 11.98 MB are 47.9 s of the link, so it is 97% full. The catch-up is 1.4 times its limit, and only fewer bytes can shorten it.
The last tenth of the work takes a tenth of the time, so there is no long tail. The leader's death leaves no mark on it.

**The last gateway is last by a fault.** It is the killed one. Its return is four times the limit, and it is busy throughout: `state` runs for 63% of that time, and the other threads take another 90% of a core. So give it less to redo and to compile.

**At the customer's rate the machines mostly wait.** They are 70% idle, and a lookup's 2.6 ms is the wait that gathers a batch for the fence: the typical lookup is *quicker* at fifteen times the load, when batches fill sooner. That is far inside the 50 ms, so the thing to gain is rate.

**At 300,000 the machines are busy, and the tail is the queue for a core.** A survivor uses 169 of its 200.

| a survivor's threads in the drain, % of a core | 20,000 | 300,000 |
|---|---|---|
| `dns`, of which four fifths is the kernel at the high rate | 13 | 107 |
| `state`, which applies edits and folds tickets | 16 | 20 |
| the compilers | 4 | 12 |
| `peer-in` | 6 | 9 |
| `fence-port`, `tickets`, `raft`, `peer-out` | 6 | 9 |
| `link`, `checkpoint`, the collector and the rest | 8 | 12 |

Threads wait for a core as long as they run: 169 against 168. The workers' share of that wait is 23, and `state`'s is 28, which is more than it runs. The slowest requests are misses, whose slowest 1% are at the 50 ms already. They pass through `tickets`, `peer-in` and a sync, and wait for a core at each.

## What stands in the way

The rate is at half of the echo's. The kernel's 80 points for the packets stay, on sockets. The 62 points that are not lookups are what can go, and misses are the largest part of them. In order: a cheaper miss, lookups and tickets ahead of the drain and the compiler, and then AF_XDP for the kernel's share.

## Wrong guesses

- The table was expected to show followers finishing after the leader. It cannot: a gateway that lags passes its lookups to a peer, so from outside all three are at one serial. A follower's own lag needs its metrics, and is not in this table.
- The headline of 214,000 suggested that 300,000 would fail. It passed three times in three, with 0.13 to 0.29% late in the worst 10 s. These days ran at fixed rates, and not through the ladder that the headline came from.

## Again on format 7

Three days of 0e360db7 at 20,000 a second passed too, with no wrong answer, older serial or refusal, and all 16,831 tickets right. They ran on another guest, and not in turn with the days above.
Its host withheld 16 to 49 s of CPU a day, against under 1 s, so the differences below do not show what the mends cost. That needs the two builds in turn. The mends do add a table read to fetched names and wildcards.

| | 8884921d | 0e360db7 |
|---|---|---|
| Earth saves the edits, s | 31.6, 30.6, 30.8 | 34.3, 37.4, 33.3 |
| Tharsis is current, s | 50.1, 50.0, 50.1 | 50.1, 50.3, 50.1 |
| computing and sending in the drain, % of a core | 58, 58, 54 | 64, 70, 64 |
| the slowest 1% of held names, ms | 5.6, 5.4, 5.5 | 6.5, 7.4, 6.0 |
| the slowest 1% of misses, ms | 24, 24, 24 | 28, 38, 28 |
| the killed gateway returns, s | 6.0, 6.0, 6.4 | 6.6, 9.1, 7.2 |
| peak memory, MiB | 528, 520, 516 | 514, 524, 514 |
