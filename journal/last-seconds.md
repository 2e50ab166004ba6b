# Catch-up under loss, and an edit's two microseconds

## The problem

Two figures were over their targets after [the work on bytes](catch-up-bytes.md). Catch-up at 5% loss took 61 to 65 s on crowded cores, against 60. An edit cost 1.98 to 2.48 µs, against 2.
The first was the crowding. The second is hardly mended.

## Where a lossy catch-up goes

On an idle machine, 91ac45b1 took **57.3 s** in one run of the fresh seed 52817, at 20,000 lookups a second. That seed takes 48.0 to 48.2 s with no loss.

With the whole lab on four crowded cores, seed 6217 took 66.3 and 67.1 s. In the second run we read the state threads' scheduling each second.

| | seconds |
|---|---|
| the backlog crosses the link once, as with no loss | 49.5 |
| the first gaps are repaired | about 1 |
| the state thread applies the backlog | 7.6 |
| it waits for a core | 7.7 |
| it waits for commits and later repairs | about 1.3 |

No round trip is among them. Without the wait for a core they come to 59 s. So the margin is thin: nothing behind the first gap is applied until all has been sent once, and the time then follows the cost of an edit.

### Schedules of repair

The method is that of `LossStudy`, with messages of 108 kB, which make today's backlog. It runs in simulated time, with loss on both hops, and allows 2 µs for an edit. Each lossy figure is from 16 seeds. [All of the plot's figures](backlog-repair.csv).

![Delay against bytes for each schedule](backlog-repair.png)

| seconds until it is applied | no loss | 5% in bursts of 50: mean, worst |
|---|---|---|
| repair among the data | 54.5 | 55.2, 56.7 |
| behind it, stripes of 256 | 47.6 | 58.6, 61.1 |
| behind it, stripes of 1,024 | 47.6 | 57.9, 60.3 |
| **that, oldest first, with a stride of 10** | 47.6 | 56.5, 60.3 |
| a stride of 8 | | 56.5, 60.3 |
| a stride of 12 | | 56.9, 60.4 |
| equal turns for all stripes | 47.6 | 56.4, 60.3 |
| stripes of 2,048 | | 56.3, 60.0 |
| stripes of 4,096 | | 56.2, 59.7 |

We changed nothing. The last row gains 0.3 s for four times the work in each repair. One seed of the 16 misses 60 s, and a larger backlog would miss it more often.
[Two deliveries in flight](applying-a-backlog.md#two-deliveries-in-flight) could gain at most the 1.3 s above, and other commands would wait behind both.

## What an edit costs

This is a profile of two survivors through a real drain, at 2,000 lookups a second on a crowded machine. An edit cost 2.33 µs in it.

| share of the `state` and `link` threads | |
|---|---|
| receiving datagrams and sending reports, mostly in code that is not yet optimised | 13% |
| reading scripts, and finding names by tag | 13% |
| **decoding the models** | 11% |
| checking and writing entries | 11% |
| building and writing history | 8% |
| SHA-256 | 7% |
| repacking shards | 5% |
| effects | 5% |
| the JVM's barrier at each method's first call after a marking; retired shards asked for about 16 markings in a drain | 3% |
| each command's own work, tickets, and idle work | 24% |

So a coder that cost nothing would win back 0.35 µs on that machine, and less on an idle one.

### Trials

Separate runs of like builds differ by 5 to 10% here, which hides any small gain. So several builds ran in one JVM, each under its own class loader, and took turns at three segments of `ApplyBenchmark`'s work.
The first 120 segments were not counted. Like code then agrees within 1 to 4%. Commit 7b655ec4 keeps most of the trials.

| trial, on seed 41 | CPU | kept |
|---|---|---|
| **read each model's tables in order, once for a segment** | decoding −11 to −14% | yes |
| **an unfamiliar context uses its stored total, and is not counted again** | decoding −8% more | yes |
| no branch for an excluded symbol; the allocator's large holes in a list | none | no |
| a branch in place of the range coder's minimum | none | no |
| read the tags' shelves in order too | none | no |
| one comparison for an edit that deletes all, and no check that a held name is in its zone | none | no |
| short columns copied with no branch | none | no |
| prefetch new names, parents, and the names of a large transaction | none | no |
| prefetch 24 names at a time, not 64 | none | no |
| repack a shard in two passes | none | no |

We had expected 1 to 2% from each of the losers, as the profile gave those lines that much. Their time probably only moved to the next load that had to wait.

| ms on seed 6217, which had no part in the trials; three runs | decoding | decoding and applying |
|---|---|---|
| before | 753, 762, 740 | 3,643, 3,598, 3,657 |
| tables read in order | 674, 690, 680 | 3,478, 3,636, 3,597 |
| and stored totals | 628, 628, 626 | 3,524, 3,595, 3,523 |

That is about **0.05 µs for an edit, where 0.4 was wanted.** It is too little to show in a whole day. Both builds encode that backlog to the same bytes.
A small segment pays for the reading too, which is at most a few MB; that was not timed.

### Not built

- More room in a busy shard would halve the repacking and the markings, for about 0.1 µs. Peak memory misses its target already.
- Compiling the link's code sooner would move about as much to the compiler's threads. The figure leaves those out, so it would fall with no real gain.
- The earlier coder met the 2 µs, and took 55.8 s to catch up. We keep the later one, since a user notices the seven seconds and not the 3% of a core.

## The link's targets, old and new

| | c1116320 | target | now |
|---|---|---|---|
| datagrams for one miss | 283 out, 510 back | 32 each way | 13 out, 17 back |
| an idle link, MB a day | 2 to 96 | 1 | 0.77 to 0.96, [in simulated time](pulses.md) |
| catch-up with no loss, s | 68 | 50 | 48.0 to 48.9 on an idle machine; up to 50.3 on crowded cores |
| at 5% loss, in bursts of 50 | 71.5, on an earlier build | 60 | 57.3 in one idle run; 61 to 67 on crowded cores |
| kB offered to a link with 64 kbit/s of a planned 2,000 | 1,416 | 450 | 381, 374 |
| changes flow after a cut behind a NAT, s | 451 | 30 | 7.6, 9.9; [8 and 26](real-rate.md#nat) in earlier runs |
| after a cut at 2.4 kbit/s | 78 to 140 | 60 | 20 to 50, [in simulated time](thin-links.md) |
| signed zones, times xz | 1.2 | 1.05 | 1.01 and 0.99; IP and UDP headers add 0.02 |
