# The worst day's rate, with the harness mended

## The problem

[The headline](headlines.md) was 214,000 lookups a second, and its days failed with a third of the cores idle. At a fixed rate the same build [held 300,000](where-the-time-goes.md).
The difference was `bench/harness/rota.py`. It moves a waiting lab aside, and then gave every thread both processors of its gateway. That undid the gateway's pinning of its workers, which then shared a core for long stretches.
It now gives each thread its own mask back (74f1fee5). The peers start only when their turn has come, so they had lost nothing.

A second fault showed at once: a day without `--phases` broke off, since that option was added. No check ran the benchmark, and now a small day is one of them.

## Every day

These are ladders with `--load-only`, so no inbox was read. A cell has the rate in thousands, the share of late lookups in the worst 10 s, and in brackets a survivor's CPU and the catch-up in seconds. **Bold** failed.
No day gave a wrong answer or an older serial. Both searches were ended by the clock, before any rung had three passes.

| guest and seed | system | days |
|---|---|---|
| first, 6301 | 8884921d (0.6) | 300: 0.02 (169, 48), 0.04 (171, 48). 330: 0.03 (165, 48), **10.4** (196, 49). 363: **19.6** (198, 56) |
| | 3824afa4 (the mends, no speed work) | 300: 0.08 (175, 48). 330: 0.14 (179, 48). 363: **2.2** (181, 48) |
| | NSD | 160: 0.45 (190). 176: 0 (189), **49.8** (194). 193: **25.0** (188). 212: **51.4** (195) |
| | Knot | 132: 0.01 (188). 145: 0 (187). 160: **60.2**, and it never caught up |
| second, 6302 | 025ccebb (ranks, larger folds, cheaper misses, less inlining, checkpoints by change) | 330: 0.09 (185, 49), **3.1** (191, 49). 363: **13.1** (189, 49), **1.4** (193, 49). 400: **25.1** (198, 64). 440: **18.2** (198, 52), and **47.7** with the generator behind |
| | NSD | 160: 0 (190). 193: **32.8** (188) |

- The mends of losses cost nothing that these days can show.
- **The speed work has shown no gain on whole days.** Short days had read 424,000 to 459,000, against 336,000 to 356,000 without the ranks, and we expected whole days near 400,000. That guess was wrong.
- The two builds ran on different guests, whose costs move by as much as the gain that we look for. NSD did the same on both. So a small gain or a small loss are both still possible.
- A short day steers its rate down in a burst and measures 20 s. A whole day is judged by its worst 10 s. [A later entry](which-seconds-fail.md) finds which seconds fail.

## Other days of 025ccebb

Each ran alone on the second guest.

| run | result |
|---|---|
| `bench/worst-day --floating`, 20,000 a second, clients that ask once; one run | passed: 0.41% late in the worst 10 s, and 811 of 1.3 million unanswered. Catch-up 48.5 s, 511 MiB |
| its survivor's CPU, % | 53.8: the state loop 16.5, workers 14.4, peers' input 5.8, compilers 3.6, checkpoints 3.2, the link 2.6, the fence 2.7, tickets 1.7 |
| `gateways_fail_in_turn_in_a_drain`; two runs | 0.27% and **2.79%** late. The first 10 s, which that script does not judge, had 2.9 and 6.7% |
