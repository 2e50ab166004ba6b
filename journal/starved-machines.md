# Faults on starved machines

## The problem

On two-core virtual machines the [history checker](history-checker.md) found a fifth of the worst 10 s late, and updates stopped for
seconds after one fault. We had blamed three changes to the compilers and priorities. None of them was the cause.

A gateway there gets about one core: the host withholds 30% of one, and the network's tunnels take 60 to 80%. Warm, it needs about 0.7 for the
checker's load. Cold, it needs more than it gets.

## The method

Three labs of nine machines ran each build for 105 s at 20,000 lookups a second. The same 11 faults struck Tharsis: eight pauses of 3 s, and three
pauses of 2 s that ended in a kill. Each gateway's threads were read from `schedstat` once a second. No run broke a rule. A cell gives labs A, B and C,
one run each. **The hosts' noise is large:** the build marked * gave stops of 4.1, 5.4 and 4.2 s when run again 50 minutes later.

| build | `worst_late_share` | worst silence, ms | worst stop of updates or tickets, s |
|---|---|---|---|
| 0.1.0 | 0.48, 0.35, 0.44 | 252, 145, 172 | 10.2, 4.2, 8.6 |
| rounds timed by their trip, and passed queries packed (a24a0b7; lab A) | 0.30 | 73 | 4.0 |
| the same with profiles in the start-up cache | 0.33 | 177 | 4.2 |
| the same with the first compiler alone | 0.16 | 76 | 4.0 |
| more niceness while far behind, and mended elections | 0.16, 0.09, 0.17 | 59, 46, 112 | 3.0, 1.4, 1.0 |
| passing by the batch (86dfdfd), with [a cheaper state loop](state-loop.md) and [zstd through JNI](footprint.md) * | 0.027, 0.033, 0.042 | 51, 50, 54 | 1.1, 1.6, 2.8 |
| and changes shown 250 ms late while a peer trails (6a3ba21, lost) | 0.045, 0.013, 0.028 | 51, 51, 44 | 4.1, 1.2, 4.4 |
| workers in real time (3563147, lost) | 0.047, 0.16, 0.034 | 146, 336, 37 | 1.0, 2.5, 1.6 |
| and the state loop too, while far behind (2b7c558, lost) | 0.084, 0.016, 0.10 | 1,040, 124, 986 | 1.6, 1.2, 1.4 |
| workers at niceness -20 (99e4d53) | 0.21, 0.020, 0.014 | 57, 98, 37 | 4.0, 2.8, 1.8 |
| the same, later | 0.054, 0.055, 0.006 | 55, 54, 50 | 1.9, 5.7, 2.4 |
| workers at -5 | 0.010, 0.033, 0.022 | 60, 47, 75 | 1.2, 1.0, 2.4 |
| the same, later | 0.059, 0.040, 0.078 | 79, 129, 63 | 4.6, 4.5, 3.0 |
| and the state loop pinned away from the worker while far behind | 0.29, 0.20, 0.13 | 72, 154, 102 | 4.1, 4.5, 8.0 |
| -20, with three times the usual compile thresholds and less inlining | 0.020, 0.046, 0.037 | 53, 55, 118 | 1.9, 1.8, 2.4 |
| -20, and answers sent with one call (44a92a7) | 0.17, 0.092, 0.016 | 143, 53, 45 | 11.0, 0.8, 3.0 |
| the same, later | 0.15, 0.013, 0.10 | 217, 54, 45 | 4.5, 1.0, 2.7 |
| and small commands gathered while a peer trails (54d286c, chosen) | 0.006, 0.039, 0.049 | 46, 69, 42 | 0.9, 4.1, 2.5 |
| the same, again | 0.019, 0.006, 0.083 | 62, 53, 45 | 0.7, 1.7, 2.5 |

## Old and new on the same machines

The [long run](history-checker.md#the-run-on-7d47cf2) had slower restarts and fewer saved updates than its forerunner, but on other machines. So three new labs ran
0.1.0, 7d47cf2 and a variant in turn, each lab in another order. The variant does not hurry a starting node's log, and compiles start-up code as usual.

| | 0.1.0 | 7d47cf2 | the variant (not kept) |
|---|---|---|---|
| `worst_late_share` | 0.39, 0.26, 0.28 | 0.002, 0.005, 0.005 | 0.005, 0.005, 0.002 |
| local lookups late, refused or unanswered, struck nodes included, % | 39.7, 41.1, 26.1 | 20.5, 20.5, 17.6 | 21.5, 22.5, 16.1 |
| worst silence, ms | 148, 174, 78 | 38, 50, 27 | 48, 59, 52 |
| faults that stopped updates or tickets for over 1 s | 15 of 24 | 3 of 29 | 2 of 28 |
| the longest such stop, s | 4.9, 3.5, 3.0 | 2.2, 1.3, 0.6 | 0.9, 1.0, 0.6 |
| first answer after a kill, mean of nine, s | 12.1 | 8.5 | 9.0 |
| updates saved | 11,065, 14,011, 16,116 | 16,387, 19,084, 23,175 | 19,334, 18,819, 22,969 |

The new code was better in every row, so the long run's slow restarts were probably its machines'. The variant is within the noise.

## Rounds on a long network (8fd86e1)

A peer counted as slow after 1 ms, and these machines are 2 ms apart. So every round went to both peers and was then repeated, and a new one left
every 0.5 ms. The waits now follow the mean trip. Datagrams in fell from about 10,000 a second to 7,000, of which 6,000 are lookups.
That alone cured nothing: the next run had a gateway behind for 40 s.

## Elections (b86bbe8)

One log went from term 6 to term 14 in two seconds. Two survivors granted each other's pre-votes and split the vote, and a candidate gave up after 120 ms,
sooner than a cold voter replies. A voter that had just voted also stood again at once. `ElectionsTest`, 200 seeds each:

| | before | the later name yields, and candidates wait longer | and a voter rests after voting |
|---|---|---|---|
| terms, with 20 to 90 ms one way: mean, most | 7.3, 32 | 1.24, 4 | 1, 1 |
| ms until a command applies: mean, most | 1,866, 5,000 | 994, 1,899 | 931, 1,233 |
| the same when the leader goes deaf, on a quick network | 738, 878 | 534, 627 | 534, 627 |

## Passing (a24a0b7, 86dfdfd)

Sorting late lookups into refused, unanswered and slow showed it. A gateway that was behind refused 50 to 90%, and answered the rest after 100 to 600 ms.
Each query took about eight stages of futures, five turns of a loop and a timer, all in code that had never run. We first packed the datagrams, which was the smaller cost.
With one turn for a batch, such a gateway refuses under a tenth in most seconds, and answers in 7 to 20 ms at the median.

**The gain hid a cost.** A gateway can now trail by seconds and serve its clients well, while passing takes as much of its CPU as applying does. The island then has no
spare: if another gateway fails, updates wait for it.

## A gateway that trails

Its state loop needs 12 to 17% of a core and gets 17 to 25%, whatever its niceness. So a pause of 3 s takes it 4 s or more to make up. Real time and
pinning did not raise that usefully, and [real time froze nodes](slowest-lookups.md#real-time-froze-nodes-3563147-99e4d53).

That leaves giving it less to do. Showing changes late slows only the writers that wait. Gathering commands for 200 ms also leaves it fewer entries, messages and syncs.
Faults that stopped updates or tickets for over 1 s fell from 15 in six runs to 8 in six, which is weak evidence. The price is up to 200 ms more for each update and new ticket while a live gateway trails.

Not built:

- **Refusing in place of passing** once a gateway has trailed for a second. It would catch up sooner, at P5's expense.
- **Showing a change that one node has built, when no spare is left.** It is safe, but the trailing gateway's own clients would still wait.
- **Small updates beside a large transaction.** Many of the remaining stops of 1 to 2 s overlap one in the same zone.

Collections took 20 to 35 ms at times, probably when the host withheld a processor. With one gateway down, that is most of the 50 ms that a silence may last.

## Elections on two cores (a6a99d04f)

`bin/test` runs the history checker with nine JVMs, which fill two cores. At 4e555b16f that run failed there: a partial replica stood still for 30 to 31 s, where 30 are allowed. No answer was wrong, and nothing was lost.
Tharsis had held 30 elections in 35 s, while no fault was on. The same came again in a run of 62 s with no faults at all. The storm begins some 15 to 25 s into the load, and `peer-in` and `peer-out` then take more CPU than `state`.

The first guess was 0.7's smaller send buffer. So each variant ran that load on two cores of a busy machine. The table gives Tharsis's term after about 42 s, or after a minute where marked *. A calm island is in term 2 or 3.

| variant | term |
|---|---|
| 0.6 | 8*, 13 |
| 0.7 as it was | 33*, 19, 5 |
| with the kernel's own send buffer | 20 |
| **`peer-out` at the priority of `peer-in`** | 8, 4, 11 |
| an append ends at 128 KiB, and not 1 MiB | 6, 4 |
| both of those | 3, 3, 3 |
| that priority, and 256 KiB | 8 |

The runs are few and noisy. The buffer was not the cause, and 0.6 has the weakness too. The thread that sends long messages ran behind nearly every other thread of its gateway, and heartbeats wait behind what it sends.

It now claims the priority of writes, on the log's connection alone. The trials gave it to the refill's too. Only a process that may lower its niceness gains by this.
No Java test fails without it. With it the whole short run of the checker passed on two cores, once, in 679 s. That run still had 13 elections in 33 s, so **the storm is milder, and not gone.**

Shorter appends with it ended the storm in all three runs. They were not taken, since they shift what the fixed seeds draw, and what they cost a follower that catches up by the log was not measured. They are commit 75636ceaf. The checker's load and limits were left as they were.

**A slow network did not reproduce it,** so there is no script. The guess was that any append that takes over 0.4 s starts an election. Three gateways took 80 updates of 50 KB at once, with two cores to themselves, one run each:

| between the gateways | new terms in 31 s | updates saved within 30 s |
|---|---|---|
| no limit | 0 | 80 |
| each sends 20 Mbit/s, through a queue | 0 | 80 |
| TCP over 1,500 KB a second is dropped | 0 | 80 |
| TCP over 500 KB a second is dropped | 1 | 22 |

So the length of an append matters, but why it does on starved cores alone is not known.
