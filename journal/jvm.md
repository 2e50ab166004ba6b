# The JVM of a node

Unless stated, each figure is one run of the worst day at a quarter of the size, at 20,000 lookups a second, with two
cores a node. Other work often shared those cores, and that moved the p99 of lookups more than any flag did: the same flags
gave 1.6 ms on quiet cores and 16.9 ms on crowded ones. So flags were compared by the JVM's own log, and where possible on
three nodes of one run.

## The collector

With one node of three dead, a pause of either survivor stops both. For a p99 of 2 ms, the parts of all their pauses beyond
2 ms must come to well under 1% of the time.

| two survivors, about 35 s | pauses | median ms | longest ms | beyond 2 ms, in all | collector's threads, CPU s | resident MiB | other work, cores |
|---|---|---|---|---|---|---|---|
| G1, 48 MiB young (kept) | 57, 46 | 3.8, 3.2 | 18 | 237 ms | under 0.2 | 292 | 0.1 |
| Serial, 24 MiB young | 127, 100 | 2.0, 2.4 | 70 | 794 ms | 0.5 | 281 | 1.9 |
| ZGC, soft limit of 96 MiB | 1,610, 3,499 | 0.3, 0.2 | 91 | 5,298 ms | 7, 13 | 398 | 2.5 |
| generational Shenandoah, the same | 2,388, 1,732 | 0.3 | 34 | 1,318 ms | 10, 11 | 873 | 3.2 |

The losers ran on busier cores, which overstates their pauses, but hardly their CPU and memory. In a heap this small the
concurrent collectors never stop, and each of their many short pauses must first wait for threads that have no core. A larger
heap was not tried, as the memory target leaves no room. Serial answers the zone table's calls for a collection with a full
one. The drain has since made a quarter of the garbage, which halved G1's count.

| G1's flags, on three nodes of one run | young pauses, median ms | remark, median ms |
|---|---|---|
| as before | 4.6 | 15.3 |
| no class unloading while marking, and tenuring after two collections | 3.6 | 0.7 |
| and one collector thread, with regions of 1 MiB (on the leader, which allocates more) | 4.5 | 0.8 |

The zone table frees its memory by marking, every few seconds of a drain, so remark was 44% of the paused time. Only that flag
was kept. Its price is that stale compiled code stays; a node has used 14 MiB of the 240 reserved, but none ran for days.
We had guessed that young pauses waited for the second thread to get a core. Often they do, yet one thread was no quicker.

At full size, a young generation of 24 MiB saved 14 MiB and raised the young pauses' total from 248 to 373 ms. Less
inlining saved 0.8 of the optimising compiler's 1.8 s, and was left out, as its effect on lookups is still unmeasured.

## The start-up cache

JDK 25 saves method profiles in it, so the rehearsal now runs lookups, misses and updates for 5 s (8b240f0). We expected
much from this, and got little.

| a cold node on one core, 6,700 lookups a second | CPU s in 0-2 s | 2-5 s | 5-10 s | 10-15 s |
|---|---|---|---|---|
| classes only | 1.50 | 1.79 | 2.92 | 2.64 |
| with profiles (chosen) | 1.66 | 1.63 | 2.77 | 2.42 |
| and the usual thresholds for the optimising compiler | 1.84 | 2.21 | 3.02 | 2.65 |

Profiles move compiling earlier, and save about 4%. None of the three had more than 13 late lookups, so cold code alone does not explain
the 10 to 15 s of refusals once seen on two-core machines. Those also carried network tunnels, and had a log to replay.

## An idle node

Of 150 MiB resident, 59 are the cache, 35 the JVM's and RocksDB's libraries, 19 the heap and 8 compiled code.

| a follower of `examples/small.toml`, after 100 s | resident MiB | private |
|---|---|---|
| the launcher's flags | 150 | 105 |
| the cache not relocated | 150 | 84 |
| and without linked classes | 144 | 82 |
| and the serial collector instead | 145 | 80 |
| no cache | 142 | 97 |
| a cache recorded by a node alone | 141 | 97 |
| and not relocated, with the least heap, limited to 4 GiB | 134 | 71 |

Nothing reaches 128 MiB. Not relocating gives up address randomisation in a process that parses packets in raw memory, and a
second cache costs build time, so neither was taken. Unmapping clean library pages would lower the figure and free nothing.

## An outpost's memory (c6b4eda)

It grew with the federation, though the live heap stayed at 11 MB. Reading a large federation file leaves its parse tree in
the old generation, mixed with what lives on. Marking frees only regions that are wholly dead; the rest are packed by the
young collections that follow, and an idle node has none. The heap's floor of 80 MiB then kept every page that was ever used.

| three gateways of one outpost, idle, 80 to 180 s after the start | 10 islands, MiB | 320 islands |
|---|---|---|
| before | 155 to 161 | 197 to 201 |
| no floor, and one marking when the node falls quiet | 147 to 153 | 188 to 198 |
| marking again and again | 155 to 159 | 176 to 191 |
| garbage made on purpose between two markings | 152, 156 | 167, 175 |
| and regions of 1 MiB (that node also had one collector thread) | 154 | 158 |

Repeated marking failed because each abandons the packing that the last had planned. A full collection would do it in 31 ms,
but a node that allocates little may still be answering many lookups. Without the floor a busy node would collect too often, so
`HeapSizer` sets G1's free ratios from the rate of allocation.
