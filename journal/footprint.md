# A node's footprint

An idle node took 143 to 151 MiB against a target of 128. A first pass over the flags had reached 134 at best, and that by giving up
address randomisation. The second pass began from `/proc/PID/smaps`, the JVM's native memory tracking and its log of loaded classes.
Figures are of the three gateways of `examples/small.toml`, one run each, 1 to 3 minutes after the start, on four cores of a busy machine.

## Memory

| step | resident MiB | kept |
|---|---|---|
| before | 143 to 145 | |
| a cache for nodes alone, no command-line parser, and a heap of at most 8 GiB | 133 to 134 | b95b800 |
| zstd through JNI | 132 to 135 | b95b800 |
| batches that start with 8 slots, no huge page for small zones, fewer shapes of native call | 126 to 128 | ebe05bb |
| other changes meanwhile, with five more threads | 128 to 130 | |
| no call adapters in the cache, 2 MiB of room, start-up code compiled later | 122 to 124 | 472fba0 |

The node's own cache was the obvious step, and gave only 3 MiB: a node loads nearly all that the commands do. Jackson alone is about 800 of its
7,000 classes, and TLS 440. G1's tables for a heap of 30 GiB gave more, 4 MiB, and those a machine of 8 GiB never had. The second cache adds 2 to 3 s to a build.

| also tried | MiB saved | why not |
|---|---|---|
| three to five times the first compiler's thresholds | 4 | the leader's idle CPU rose from 3.4% to 4.1% in the second minute |
| no compact object headers, whose classes are padded to 1 KiB in the cache | 2.6 | objects grow, and pauses decide a busy node's p99 |
| no linked classes in the cache (first pass) | 6 | start-up is what they are for |
| no cache (first pass) | 8 | the same |
| the cache not relocated (first pass) | 0, and 21 of private memory | no address randomisation, in a process that parses packets in raw memory |
| no names of local variables in our classes | 0.3 | worse messages for next to nothing |
| a young generation of 2 MiB; no malloc thread cache | 0 | |

Unmapping clean library pages would lower the figure and free nothing.

Compiled code goes on growing, by 2 MiB in half an hour, and G1 adds regions until the next marking. So a leader then stands at 127 to 130 MiB.
No node ran for longer.

## zstd stopped the whole node (b95b800, b3bf307)

The class log showed 43 generated stubs for native calls, where we made 12. The rest were zstd's: on Java 22 and later its jar swaps JNI for the
foreign-function interface. It passes arrays in *critical* calls, during which no safepoint is reached, so a collection holds all other threads until the compression ends.
With one thread compressing 1 MiB at level 19, the longest `System.gc()` took 954 ms, against 14 through JNI. The output had the same size.
Feeds use levels up to 16, so their stalls were shorter; those were not measured.

The first fix turned multi-release jars off. That also hid dnsjava's resolver provider, which its jar names as a service, and every lookup of a host name threw.
The tests that were run all used addresses; `SpreadIT` now has a name. `jdk.util.jar.version=21` hides only what is newer. An older zstd would also have done, but might
compress differently from the released one in a mixed island.

## G1 tripled a quiet heap (c27c380)

One idle gateway stood at 145 to 160 MiB for minutes, with 50 MiB of heap for 9 in use. We believe that this is G1's rule for a heap under a quarter of its initial size:
when pauses come close together, as in packing, it adds half the difference, whatever it is told about expansion. The next marking was five minutes away.
`HeapSizer` now marks when the slack has grown. Followers among 320 islands went from 142 to 136 MiB with it. An outpost's leader still touched 149, for about 10 s.

## CPU (ebe05bb, 19aadc9)

The profile is flat: each waking costs 100 to 700 microseconds, probably of cold caches, and the same build took 2.0% on one day and 4.0% on a busier one. So only
labs that ran side by side are compared.

| after 3 minutes | leader before | after | follower before | after |
|---|---|---|---|---|
| wakings a second | 139 | 112 | 128 | 104 |
| the state loop, % of a core | 0.94 | 0.55 | 0.84 | 0.30 |
| the link | 0.38 | 0.07 | 0.08 | 0.05 |
| all | 4.1 | 3.2 | 3.4 | 2.7 |
| all, after 26 minutes | 2.39 | 2.04 | 1.93 | 1.69, 1.85 |

The state loop's timers had drifted apart, and now keep to one grid. A link with nothing to send is looked at twice a second, not ten times.
Two thirds of what is left are Raft's heartbeats and the fence's, which set the time of a failover, and were left alone. So was the leader's
look at its subjects every 100 ms, which starts a feed when a contact opens. Turning off G1's refinement thread saved 0.15%, but moves its work into pauses, and that was not measured under load.

## Start-up

| median of 12, ms | before | after |
|---|---|---|
| a gateway, until `/healthz` | 1,012 | 1,003 |
| `lookup`, `status`, `update` | 378, 398, 387 | 405, 378, 363 |
| `check`, `--help` | 508, 508 | 477, 514 |
| `lab up` (of 3) | 5,228 | 3,795 |

Single runs spread by a third or more. An earlier series gave the gateway 1,438 and 1,139.

## After a drain

Two worst days at full size, with all processes on four cores, ended at 368 MiB (before 472fba0) and 362. Both were far too starved to meet the latency target.
Against a node freshly restarted on the same data, a survivor held about 37 MiB more from malloc, 8 more of compiled code and 11 more of heap.
Native buffers were 17 MiB of it. We take them to be the workers' spare batches, which an overload grows and nothing gives back: that is the next saving. The compilers' records
of code were 8, and the rest is probably RocksDB's cache and write buffers.
