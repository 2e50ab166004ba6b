# Which seconds of a whole day fail

## The problem

[Short days](rate-of-0.7.md) read 424,000 to 459,000 lookups a second, and whole days failed at 363,000. So we logged each second of whole days: what was late, the survivors' pauses, and each thread's CPU. A *point* is 1% of a core, and a survivor has 200.

We had expected an event: the kill, a checkpoint, or the cliff of folds. **There was none.** In 6dca467d the late seconds lay all through the drain, no lookup was refused in them, and the cores were simply full.

| a survivor at 400,000, in points | |
|---|---|
| workers, in the kernel | 111 |
| workers, in Java | 31 |
| the state loop: the drain, and folds | 13, and 8 |
| tickets, peers and the log | 15 |
| replying to probes | 5 |
| the link, the compilers, the collector and the rest | 14 |

Two things explain the short days.

- **A lookup's cost wanders.** At one rate, in seconds with no drain, the workers took 130 points and then 150. A short day steers its rate with that and reports the mean. A whole day is judged by its worst 10 s.
- **A small deficit makes many lookups late.** A client tries four live gateways. So to lose 3% of the lookups for good, a gateway must drop 41% of the tries, and a quarter of all lookups are then late. One such second fails the day.

**Do not trust a short day for a rate.** It is good for comparing CPU. `bench/versus` now prints each day's latest seconds.

## The limit

A worker's time is 63% sending, 11% receiving and 18% Java, in which no method has over 2%. Four tenths of the sending is the client's receiving, which loopback runs in the sender's time.
At 480,000 a second, the kernel's 5.5 µs come to 132 points and Java to 35. With a tenth in hand for the wandering, 16 points are left for work that takes 55.
**So three times NSD's rate is out of reach on these sockets,** even if the drain were free.

| idea | result |
|---|---|
| io_uring | Not built. The calls' own handling of each message is 11% of a worker, and a ring has such costs too. |
| replies to one port as segments of one buffer | Not built. Two replies to a port can always be joined, the longer first, and we calculate 12% of a worker for the generator's 352 ports. Hosts choose a new port for each query, so they would gain nothing. |
| a young generation of 400 MiB | 16.3% late, against 16.0. The drain's markings remained. |
| fetching marks of use and third cache lines ahead | Kept, after it had been [left out](pauses-and-cores.md#what-was-left-out). Switched every 250 ms within one run, the marks saved 0.7% of the workers' CPU. |
| **one round for two batches,** gathering up to 384 queries if the socket has room | Kept. Probes fell from 890 to 660 a second, and their thread from 5 points to 4. The workers saved nothing. The median wait at 130,000 a second on one gateway rose from 1.4 ms to between 2 and 2.4. |
| batches of 1,024 | no gain, on a busy machine |

## Dropping the same lookups each time

A client repeats its query's ID. So a gateway could drop by ID, and lose 3% of the lookups with no other late. We tried that and other rules in a model: one queue, the day's clients, a capacity that wanders by 4%, and six pauses a second.

| late in the worst 10 s, %, at this share of the capacity; the worst of three seeds | 0.875 | 0.91 | 0.945 |
|---|---|---|---|
| today's rules | 1.7 | 3.1 | 6.1 |
| drop by ID, in proportion to the queue's age | 3.2 | 5.1 | 9.9 |
| drop by ID, more for as long as the queue stands | 1.8 | 3.3 | 6.2 |
| today's rules, with pauses of 4 ms five times a second | 0.4 | 0.9 | 2.6 |
| the same, dropping sooner and keeping a shorter queue | 0.4 | 0.7 | 2.1 |
| half as many of those pauses | 0.2 | 0.2 | 0.6 |

Near 1%, most drops come from pauses, and a second try would have cured them. So the rules stay as they are, and fewer pauses are worth about 5% of the rate.

## The drain gives way

[In a rush](lookups-first.md), a state loop with no rest for 0.8 s got its priority back. A drain never lets it rest, so it took 20 points just when the workers were short.

**The first try lost** (8a96acf9). It raised the loop only while an entry had waited 0.8 s. The leader proposes the next part of a drain once it has applied the last, and does not wait for followers, so they could stand that far behind.
In all four days a survivor passed on its lookups and refused 90,000 a second, from about the kill and for up to 5 s. Our reading is that the harness's call for the status, just before the kill, made the island show its newest view.

So now only the leader's loop is judged by its lag, and it paces the others. A loop whose own lookups wait for it is level with the workers at once. The next two days on sockets had no refusal in the seconds that were printed.

| whole days, one each | thousands a second | late, % | catch-up, s | the workers in late seconds | the state loop | a lookup, µs |
|---|---|---|---|---|---|---|
| 6dca467d | 360 | 9.6 | 50 | 131 to 150 | 12 to 27 | 7.4 |
| | 400 | 16.0 | 52 | 130 to 160 | 12 to 30 | 7.1 |
| the first try, on another guest | 400 | 5.9 | 60 | 140 to 154 | 12 to 20 | 7.1 |
| | 380 | 44, with the generator behind | 52 | | | 7.1 |
| the second, on a third | 385 | 14.8 | 80 | 141 to 159 | 10 to 16 | 7.7 |
| the same, with more room for survivors and earlier compiling | 385 | 6.7 | 54 | 143 to 161 | 10 to 24 | 7.5 |

**None of these passed.** The workers get about 10 points more when they are short, and the catch-up pays for that. The third guest's host withheld 2% of its time.

## Beside 0.6 and NSD

These days ran in turn on a fourth guest, with seed 6320 and `--load-only`. A cell has the share that was late in the worst 10 s, and in brackets the catch-up in seconds and the peak in MiB. **Bold** failed. No answer was wrong.

| | first round | second | third |
|---|---|---|---|
| aa1434c5 at 340,000 | 0.94 (49, 616) | 0.0 (49, 627) | **7.8** (49, 645) |
| 8884921d (0.6) at 340,000 | **4.0** (48, 748) | **90**, with the generator behind | not run |
| NSD at 160,000 | **2.9** (18, 2,090) | **31** (23, 2,090) | not run |
| processor seconds that the host withheld | 1 | 216 | 25 |

So 340,000 passed twice in three, which is 2.1 times the 160,000 that NSD held on other guests. Only the first round is a fair comparison. [The final figures](figures-of-0.7.md) came later. The workers took 127, 112 and 127 points for the same load.

## AF_XDP

Whole days at 480,000, 432,000 and 420,000 had 32, 58 and 77% late. Their calm seconds had none late, with 68 to 80 points for the workers and 48 to 55 for arrivals. But a storm of retries lasted for up to half a minute, once from the cold start on.

A socket's queue is shortened in an overload, so that the kernel does the dropping. The queues of AF_XDP were not. Workers copied and checked four tries of each lookup only to drop them, while arrivals took half of the cores. Now the kernel is given only a twelfth of the frames meanwhile.

| one busy core, started cold; late 13 to 20 s later, % | 150,000 a second | 125,000 |
|---|---|---|
| before | 96 | 95 |
| **short queues** | 40 | 3, 57 |
| and the compiler comes first at 2.5 µs a lookup | | 12 |
| and dropped queries do not count as a worker's work | | 35, 11 |

The last two are within the noise, and were left out. That core is near its limit even when warm. No peer ran beside these days. [Later whole days](figures-of-0.7.md#single-days-of-b62bea9b), with short queues, passed at 330,000 and failed at 380,000.

## What an independent check tried

It sent 100,000 lookups a second to each of two gateways, killed one, and read each of 2,044 updates back. Recorded runs of an overload by AF_XDP and of operators' orders broke no rule. It did not try a rush during a drain.

It found that a test of refusals failed on busy cores. We had seen that once, blamed the second worker's room, and sent more queries. The larger cause was that the test yielded after each query, and so took long enough for the gateway to earn room for them all.
