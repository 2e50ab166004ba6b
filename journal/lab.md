# The lab: clock, emulator, ports and start-up

All figures are from one 32-core machine that other work kept at a load of 12 to 46, so only large gaps count.

## One clock for many processes

Every node, the emulator and the commands need the same mission time, on each lookup, across restarts and skips.

| option | why not |
|---|---|
| ask the emulator over a socket | a round trip or a stale copy on the lookup path; time stops with the emulator |
| a start time and speed in each config | cannot skip |
| **a mapped file holding a line from wall time to mission time** | chosen |

Only the last was built. It uses wall time, not the monotonic clock, so that a copy works on another host; the price
is that stepping a host's clock steps its mission time. A sequence lock was the first idea, but a writer killed
halfway would hang every reader, so there are two slots and a generation number.

The clock stands one microsecond before second 0 until all nodes answer. Standing *at* second 0 would have let early
nodes send on an open contact to nodes that were not yet listening.

## The emulator

Each direction has a virtual thread that receives, and each receiver of it one that delivers. With a 1 Gbit/s contact,
1 s of delay, 1,400-byte datagrams for 10 s and three receivers, all in one JVM at a load of 23:

| run | sent | each receiver got | last one late by |
|---|---|---|---|
| 1 | 875,253 | 875,253 | 84 ms |
| 2 | 875,298 | 872,597 | 62 ms |

The 2,701 of run 2 never reached the emulator's counters: its 4 MiB socket buffer overflowed during a stall. So at
that rate the emulator is itself a source of a little bursty loss.

A skip makes a light time's worth of datagrams due at once, up to 330 MB at 2 Mbit/s. Deliveries are therefore paced
in real time, and `lab skip` returns only when they are done.

## Ports

Asking the kernel for port 0 gives ephemeral ports, which any outgoing socket may take while a node is dead, and then
`lab start` fails. Probing below that range is not enough either, as a dead node's port looks free to the next lab.
So ports come in blocks of 64, with one held by `lab up` and one by the emulator, and no lock file to go stale.

## Start-up

The launcher records an ahead-of-time cache by running a small lab inside one process, which adds about 7 s to a build,
and 5 s more for [its traffic](jvm.md#the-start-up-cache).

| | cache | none |
|---|---|---|
| `lookup`, mean of 10, twice | 370, 339 ms | 527, 523 ms |
| `lab up` of 6 processes on 2 cores | 8.2, 11.1, 10.4 s | 12.1, 13.3, 11.2 s |
| a gateway's anonymous memory just after | 123 to 128 MiB | 103 to 109 MiB |

The guess that the cache would halve start-up was wrong. Picocli's classes are loaded from their jar even with it, and
took about 400 ms of a 600 ms run; reading only the named command's options took `lookup` from 468 ms to about 350.
The cache also costs each node about 20 MiB. `-XX:AOTMode=off` gives that back where nodes are packed tightly.

On 2 cores, a fresh clone with its libraries already downloaded reached the demo's end in 61 s: 18 s to build, 20 s to
start 11 processes, and 23 s for the walk.

## Reading TOML

Jackson's TOML module was the first choice, but an error must name its line, and tomlj keeps every key's position.
Its binding to records was tried and dropped: it has no defaults for absent keys, and a fault found across keys gets
only its table's line.

## Several hosts

Finished configs for each host would have had to hold host names, which a name server should not need to start, and
a data folder that is only known on the host. So `lab spread` writes only what is random (keys, the start time, the
placement), and each host derives the same layout and writes its own configs. For 1,004 nodes on 1,004 loopback
addresses, spreading took 2.8 s, and founding and starting one of Earth's gateways, with 320 seeded zones, 4.4 to 5.4 s.

Founding needs `--found`. Inferring it from an empty folder would make a replaced host begin its island again.
