# What the rules of 0.5 cost on the worst day

Version 0.5 changes the stored format, the feeds and the tickets. The question was whether the full worst day still passes, and at what price.
It passed in three runs of three, with every answer and ticket right. No large cost shows, but the comparison rests on one whole run of 0.4.0.

## The runs

0.4.0 (c1116320) and a build of 0.5.0 (39f28004) ran in turn on an idle 32-core guest (AMD EPYC), with no warm-up run. Both had the same harness and data.
The fixes after 39f28004 were not measured.

```sh
export INTERISLAND_BENCH_CACHE=/tmp/bench-cache
bin/interisland --version    # builds, once in each checkout
(cd bench && python3 -c 'from harness.workload import Workload; w = Workload(1.0, 5081); w.zones(); w.misses()')
timeout -k 8 325 bench/worst-day --seed 5081
```

Each run sent 1,720,435 timed lookups, at 20,000 a second. A dash is a figure that was not kept.

| run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| commit | c1116320 | 39f28004 | c1116320 | 39f28004 | c1116320 | 39f28004 |
| result | cut off | passed | cut off | passed | passed | passed |
| the whole run, s | over 325 | 318 | over 325 | 321 | 317 | 316 |
| unanswered lookups | 0 | 0 | 0 | 0 | 0 | 0 |
| wrong answers; older serials | - | 0; 0 | - | 0; 0 | 0; 0 | 0; 0 |
| tickets checked; wrong | - | 20,136; 0 | - | 20,136; 0 | 20,136; 0 | 20,136; 0 |
| the worst 10 s: p99, ms | 25.6 | 25.6 | 25.6 | 25.6 | 25.6 | 25.6 |
| the worst 10 s: late, % | 0.02 | 0.01 | 0.03 | 0.02 | 0.02 | 0.03 |
| the survivors' p99, ms | - | 9.0 | - | 9.2 | 8.4 | 8.4 |
| their misses' median, ms | - | 13.3 | - | 12.8 | 12.8 | 12.8 |
| their misses' p99, ms | - | 37.9 | - | 32.8 | 37.9 | **56.3** |
| catching up, s | - | 68.2 | - | 68.3 | 68.3 | 68.2 |
| Earth to the orbiter, bytes | - | 17,212,305 | - | 17,212,552 | 17,208,298 | 17,212,267 |
| the orbiter to Earth | - | 2,413,887 | - | 2,412,540 | 2,400,348 | 2,416,913 |
| the orbiter to Tharsis | - | 15,840,250 | - | 15,841,361 | 15,818,187 | 15,823,505 |
| Tharsis to the orbiter | - | 1,551,223 | - | 1,566,676 | 1,457,313 | 1,544,494 |
| a survivor's CPU, % | - | 72.4 | - | 68.5 | 66.3 | 66.9 |
| Java's time for a lookup, µs | - | 8.1 | - | 7.8 | 7.5 | 7.7 |
| an edit, µs | - | 4.23 | - | 4.09 | 4.07 | 3.87 |
| a miss, µs | - | 940 | - | 880 | 815 | 845 |
| disk written for an edit, bytes | - | 622 | - | 619 | 624 | 622 |
| peak memory, MiB | - | 500 | - | 504 | 502 | 507 |
| the generator kept up (late lookups) | - | yes (0) | - | yes (31) | yes (87) | yes (0) |

## Two runs were cut off

The limit of 325 s came from a guess that a day takes four minutes. Here it took over five. Runs 1 and 3 were stopped 17 s into reading the inboxes, their last step,
so they neither passed nor failed. Only the end of their logs was kept. They were not repeated. Allow a run ten minutes.

## What the figures show

- Catching up, an edit's cost, the disk and peak memory are level with 0.4.0. Earth's link carries 0.02% more, and Tharsis sends 6 to 8% more.
- A survivor's CPU is 1 to 9% higher, and a miss costs 4 to 15% more. Both fell from run to run, and the last pair differs by 1% and 4%. One run of 0.4.0 cannot tell a cost from that drift.
- In run 6 the misses' p99 was over its target of 50 ms. The cause was not found. The day's own limit is on all lookups together, so the run passed.
- CPU and memory miss their targets of 30% and 450 MiB in both versions. [Earlier runs](promises-checked.md#what-the-fixes-cost) on another guest and seed took 43 to 53% of a core,
  but 0.4.0 itself took 66% here, so that rise does not come from 0.5.

The highest rate, `--uniform` and a lossy link were not run.
