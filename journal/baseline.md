# The baseline

The tag `baseline` is commit `ec14c93`, the first on which the worst day was run at full size and
passed. Later work is measured against it with `bench/worst-day --checkout`.

One run of `bench/worst-day` (the harness of `904911d`) at 20,000 lookups a second, with the leader
killed during the drain. The machine was a 32-core AMD EPYC guest that other work kept at a load of 15
to 25, so the latencies are noisy.

| figure | value |
|---|---|
| worst 10-second window's p99 | 43 ms |
| p99.9 | 56 ms |
| p99 on the surviving nodes | 19 ms |
| longest silence | 32 ms |
| wrong, older or unanswered, of 1.72 million | 0 |
| tickets, each answered once | 20,226 |
| catch-up after the light time | 67.9 s |
| bytes, Earth to orbiter and orbiter to Tharsis | 17.34 MB and 16.17 MB |
| peak and resident memory of a node | 578 MiB and 430 MiB |
| CPU a lookup on three nodes, the drain included | 123 µs |
| posting the backlog at Earth | 37 s |
| the killed node's return | 22.9 s |

The baseline is not a naive first version. The encoding, the erasure code and the batched sockets were
designed for the later targets from the start, so gains over it are those of tuning alone.
