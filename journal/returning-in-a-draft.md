# Where a return's time goes

## The problem

A gateway that was away for 15 s of the drain took 4 to 9 s to answer from its own table, against a target of 3, and peaked above 600 MiB. [Effects](effects-weighed.md) had already beaten a replay and a fetch.
We profiled such returns on two cores, at full size and 20,000 lookups a second. These are single returns on a busy machine, in seconds from the start.

| step ends | 7845424e | 7607e441 | the limit for that step alone |
|---|---|---|---|
| it counts in the fence | 1.55 | 1.11 | 0.3: an empty JVM with our flags and cache |
| the checkpoint is loaded, 147 MB | 2.10 | 1.66 | 0.15: the kernel's zeroing of fresh pages |
| its own effects, of 8 s of the drain | 4.25 | 2.53 | 0.05 |
| a peer's effects, of about 20 s | 6.46 | 4.05 | 0.25, half of it for TLS |
| it answers | 6.74 | 4.27 | |
| CPU in all, s | 9.6 | 7.5 | under 1 |
| peak MiB | 609 | 437 | |

The limits for effects are estimates, from two cache misses for each entry. Both cores are busy from the first second on, so the time is about half the CPU, and most of that is the price of a cold JVM.
Of the 7.5 s the compilers took 2.2, the state loop 2.1, passing lookups on 1.3, reading from peers 0.7 and the main thread 0.6. History was a fifth of the state loop, so "zones first" was again not built.

## What was changed

The first two rows were timed on one frozen folder with a third of the backlog in its own effects, under 6,700 lookups a second. Figures are medians of five starts, with the builds in turn.

| cause | change | by itself |
|---|---|---|
| The checkpoint's view kept every shard that effects replaced, which called for a marking every 200 ms. Each marking also makes all compiled code pass a barrier again. | Effects go to a draft that nothing reads, and overwrite entries in place (6d236216). | CPU 5.8 s to 4.3; the view 3.5 s to 2.4; 545 MiB to 421 |
| The fence's port opened after the settings were read. Each handshake made a P-256 key that no peer picks. | 2f267f0e | it counts at 0.94 s, from 1.0 to 1.2; `peer-out` 119 ms to 43 |
| A node's last stretch ended inside the leader's, so it applied a segment from the log. It often met another before the entry that opens its session. | Own effects stop at an end that all nodes share, and the session comes with the effects (7607e441). | Not timed alone. Each such segment had cost 1.1 to 1.5 s, in single returns. |
| An empty gateway waited for the leader's next greeting. | 086db68d | it asks 0.3 s after it finds its folder empty, from 0.5; two runs each |

We expected the draft to be enough. Whole returns still took 9.8 s of CPU with it, and a log of when the draft was adopted showed why: a gap had ended it at once.
The third change only puts off the cold segments. The gateway then applies them while it answers, or passes lookups on if it falls behind.

## What lost

The flags are medians of three starts, against 5.6 s of CPU and a view at 3.2 s.

| trial | CPU, s | view, s |
|---|---|---|
| the first compiler's thresholds three to five times higher | 5.5 | 3.3 |
| less inlining in it | 5.6 | 3.3 |
| huge pages for the heap | 5.9 | 3.5 |
| no second compiler, which would slow all later lookups | 4.3 | 2.8 |
| passing only 1,000 lookups a second to a peer, and refusing the rest (2070ce4a) | 0.2 less in the threads that pass | no sooner |

## Against c1116320

`bench/come-back --seed 97 --misses 0 --away 15 15` ran twice for each build, all four at once on an idle machine. Every answer was right, and the generator kept up.

| seconds | target | c1116320 | 1c5bc719 |
|---|---|---|---|
| idle | | 1.66, 1.74 | 1.28, 1.34 |
| in the drain, until it counts | 1.5 | as the next row | **1.56**, 1.34, 1.34, 1.23 |
| until it answers from its own table | 3 | 5.25, 5.26, 4.03, 4.40 | **5.04, 4.23, 4.25, 3.72** |
| an empty disk | 3 | 4.42, 5.94 | **4.46, 4.26** |
| the whole island | | 2.37, 2.20 | **2.98, 3.62** |
| peak MiB of the gateway that returned | 450 | 511, 512 | **508, 510** |
| of the other two | 450 | 489 to 603 | **644 to 749** |

The peaks were not labelled, so which gateway had which is inferred from their order and size. **The targets for the own table are missed**, and the gain over c1116320 is within the spread.
That build passed no lookups on, and wrote three times the bytes, so it had fewer effects of its own. The two rows that got worse were [traced later](peaks-of-a-drain.md).

Still to try: passing lookups on in the worker's own thread, and having Jackson look at the stored types while the JVM still starts, which is 0.3 s of the state loop.

## Gateways killed in turn

These are the workload and seed of `gateways_fail_in_turn_in_a_drain`, two or three at once on an idle machine. No other rule of the record was broken.

| build | seconds | late in the worst 10 s, % | median seconds until one counts, on one core |
|---|---|---|---|
| 7845424e | 70 | 0.87, **1.35** | 2.4, 2.4 |
| 2f267f0e | 70 | 0.07, 0.24 | 2.0, 2.1 |
| and the ration of 2070ce4a | 70 | 0.01, 0.04 | 1.8, 2.0 |
| 1c5bc719 | 300 | no verdict: 81, 86, 86 | 2.3, 2.3, 2.4 |

In the last row the host withheld 395 s of CPU, and the generators fell behind. All three were late in nearly the same windows, in which a start took up to 11 s. 55 of their 87 windows were within the limit.
So the script has passed on 2f267f0e, but not for five minutes. [The verdict](#the-verdicts) came later.
On a busy machine, two runs of 70 s on 8b96140c had 0.10 and 0.02% late, and views after a median of 3.3 and 3.7 s. Their generator sent 0.3% of the lookups late, where 0.1% is allowed.

## The verdicts

9c76087f and c1116320 ran in turn on one guest, whose host withheld 7 s of the 9,600 that it gave. Three labs ran at a time, each on cores of its own, so that only about eight cores were busy. No answer was wrong, and no serial older.

### Killed in turn: failed, in two runs of three

| build | seconds | late in the worst 10 s, % | windows over 1% | the first 10 s, which are not judged | lookups that the generator sent late |
|---|---|---|---|---|---|
| c1116320 | 70 | no verdict: 67 | 4 of 6 | 32 | 0.25% |
| 9c76087f | 300 | **3.57** | 2 of 29 | 16 | 0.09% |
| | 300 | **1.43** | 1 of 29 | 12 | 0.06% |
| | 300 | 0.04 | none | 10 | none |

The runs that failed are those in which the generator was held up too, though by less than would void them. That points to the machine, but their logs were not kept, so the three windows were not traced.

We did trace a run of 200 s on a busy machine. Each window over 1%, after the first, followed a start that took at least 3.8 s to count, where 1.5 to 2.3 is usual. The next kill then leaves one gateway of three, which must refuse.
So with kills 3 s apart there is about a second to spare, and only a quicker start of the JVM would add to it.

### Returns: the fence's target is met, and the others are missed

These are three runs each of `bench/come-back --seed 4817 --misses 0 --away 15 15`. The generator kept up.

| seconds | target | c1116320 | 9c76087f |
|---|---|---|---|
| in the drain, until it counts | 1.5 | as its own table | 1.37, 1.04, 1.43, 1.12, 1.41, 0.92 |
| until it answers through a peer | | | 1.37, 1.03, 1.43, 1.07, 1.40, 0.92 |
| from its own table | 3 | 5.15, 3.96, 3.99, 4.05, 3.70, 3.52 | **3.48, 3.54, 3.44, 3.52, 3.12, 3.43** |
| an empty disk | 3 | 3.75, 4.95, 4.35 | **4.42, 5.29, 4.78** |
| the whole island | | 2.32, 2.48, 2.94 | 3.10, 3.18, 2.48 |
| peak MiB | 450 | 491 to 588 | **489 to 567** |
| bytes written for an edit | | 542 to 558 | 189 to 191 |

**The own table.** The checkpoint is loaded after 0.9 to 1.3 s, and effects take 2.0 to 2.5 s more, whether they are its own or a peer's. A profile had one peak, 0.5 s for the kernel to zero fresh pages. The rest was spread thinly. We found nothing small to mend.

**The whole island** waits for its second gateway. In each run two of the three took 1.1 to 1.4 s over their own effects, and the third 0.4 to 0.6. That fits the rarer checkpoints, which are part of the gain in the last row. c1116320 does not report its steps, so it is not proved.
Gathering refused lookups (4b7f7d21) was tried again on a busy machine: 2.6, 5.4 and 2.8 s, in turn with 4.0, 3.3 and 2.5. The refusing threads took about two fifths of a core either way.

**An empty disk is slower than on c1116320 in all three pairs.** It asks after 0.9 to 1.0 s, waits 2.4 to 3.2 s for the leader's checkpoint and its copy, and needs 1.1 s more.
The quicker drain was 87% done by then, against 69%, so there was more history to copy. We did not time that apart. Here zones first should gain, since they alone are copied in 0.1 s.
