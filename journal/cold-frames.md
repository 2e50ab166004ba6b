# A cold gateway by AF_XDP

## The problem

Whole days by AF_XDP [failed in storms of retries](which-seconds-fail.md#af_xdp), some of which began at the start. So a rig gave one follower one core behind a veth pair, started it, and sent it lookups from clients that try four times.

Once warm, it answered 160,000 a second. **Cold, it answered 5,000 of 40,000,** and at 90,000 it was still in the storm after 16 s. A profile had the three causes.

- **The optimising compiler had 1 or 2% of the core.** After 12 s, frames were still read and written by the quick compiler's code. [A rush](lookups-first.md) puts that compiler last, unless the workers are slow and take a third of a core. They had only 28%, since arrivals took 30. And dropped queries counted as their work, which made them seem quick.
- **A `MemorySegment` is slow until then.** Each access is a chain of calls, and a frame needs dozens.
- **The worker checked and copied each frame before it dropped it.**

We had thought that niceness puts the workers ahead of the kernel's threads for arrivals. But this guest has `sched_autogroup_enabled`, so niceness counts only within the gateway. In storms on two cores, arrivals took up to 93% of a core and left the workers 58.

## Options

A cell has the thousands answered a second, of 90, in each 4 s from the start. The zones have a hundredth of the full size. The guest is a busy Intel one, whose costs move by 30%. No answer was wrong.
`bench/trial/storm.py` in 1e725a528 is the rig.

| | first 4 s | second | third | fourth |
|---|---|---|---|---|
| as it was | 7 | 25 | 43 | 58 |
| no rank for the compiler | 10 | 28 | 42 | 57 |
| old frames dropped unread; two runs | 14, 11 | 25, 18 | 35, 21 | 60 |
| that, and the compiler always first | 5 | 7 | 14 | 60 |
| that, and buffers for segments | 7 | 15 | 56 | 86 |
| dropped unread, and buffers | 25 | 31 | 33 | 37 |
| the same with no rush | 18 | 26 | 29 | 35 |
| buffers, and the compiler first in an overload; two runs | 8, 6 | 15, 14 | 48, 28 | 91, 46 |
| **all three;** two runs | 12, 18 | 31, 41 | 76, 87 | 87, 90 |

**No change ends the storm alone.** The path needs about 2 s of the compiler, and only a rank gives it that. Buffers and unread drops each bring the end about 4 s nearer. With all three it ended after 9 or 10 s, though later seconds still had up to 25% late.

- `Rush` counts only the lookups that will be answered. While queues are short, slow workers need not take a third of a core.
- `DatagramBatch`, `Frames` and the rings use a `ByteBuffer`, which still checks its bounds. Warm workers on sockets took [2 or 3% more](cost-of-the-workers.md#each-change-alone), which is within that rig's bias.
- While queues are short, a worker finds the last old frame by a binary search of the stamps, and gives all up to it back to the kernel.

| left out | why |
|---|---|
| touching a batch's frames ahead (f9c60d853) | Reading frames took 5.9 and 6.2% of a core, against 7.1 and 6.5, of the workers' 64. |
| made-up frames at the start | Not built. It would shorten the first storm, but not help after the JVM has thrown a method away. |
| busy polling by the workers | Not built. A pair's ring holds 256 frames, which is less than gathers for one round of the fence. |

## Whole days

These ran at full size with `--load-only`, on 32-core EPYC guests. The peers had the same veth pairs, and ran two at a time on 16 processors each, which may cost them something. Each row ran once. **Bold** failed, by lateness alone.

| guest and seed | system | a second | late in the worst 10 s, % | catch-up, s | the cold start's storm, s | processor seconds that the host withheld |
|---|---|---|---|---|---|---|
| first, 7502 | before (c4512480a) | 370,000 | **57**, with the generator behind | 167 | 12 | 317 |
| | the same, with no rank for the drain | 370,000 | **100**, with the generator behind | 271 | 48 | 1,468 |
| | NSD; Knot | 125,000 | **84**; **100**, with the generator behind | 69; 100 | | 187 |
| | NSD; Knot | 113,000 | **11**; **100** | 30; 47 | | 1 |
| second, 7503 | after (1e725a528) | 300,000 | 0.02 | 49 | 5 | 2 |
| | | 320,000 | **4.4** | 60 | 6 | 11 |
| | | 330,000 | **7.4** | 86 | 7 | 41 |
| | NSD | 90,000 | 0.85 | 36 | | 30 |
| | | 100,000; two days | **65**, **73** | 52, 40 | | 137, 4 |
| | Knot | 85,000 | 0 | 49 | | 30 |
| | | 95,000 | **94** | 58 | | 4 |

Four more days broke off at their time limits while the host withheld much: ours at 370,000 with no rush, the first of each peer at 125,000, and the first of Knot at 95,000.

So one day passed at 3.3 times the highest rate at which NSD passed, and at 3 times one at which it failed twice. **That is one pass, and not three.** The two builds had different guests and rates, so these days do not show what the changes gain. [An earlier guest](figures-of-0.7.md#single-days-of-b62bea9b) passed 330,000 without them, and NSD at 110,000.

## What stands in the way

| a survivor at 300,000 a second | % of a core, of 200 |
|---|---|
| the workers, in Java | 38 |
| the workers, sending | 27 |
| arrivals | 46 |
| the state loop | 28 |
| the log, the link and tickets | 20 |
| replying to probes | 6 |
| the compilers, the collector, checkpoints and the rest | 14 |

The kernel still has 73, against 91 on loopback, where the sender pays for a query's arrival. Most of that is the pair's own work: it copies each frame before the filter sees it, and its threads wake 7,800 times a second, which took 25% of a core at only 10,000 lookups a second on the Intel guest. A query that is dropped has cost all that too.
Both failures came within 10 s after the kill, when a survivor's share grows by half, and both had refusals. In a profile at 130,000 a second on one gateway, Java's largest parts were copying with 5% of a core, reading frames with 4, and finding names with 3. A card that needs no copy is the next thing to measure.
