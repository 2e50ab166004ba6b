# Earlier figures

[The last part](#versions-02-to-04) has the figures of versions 0.2 to 0.4. The rest are the manual's figures as they stood up to 276fc31, with the targets of that time. Few have been measured again, and the lookup
path, tickets, the transport and restarts have since been redesigned. "Now" and "the present code" mean the build of each run.
[Performance](../docs/performance.md) has today's figures, and the method. All ran on 32-vCPU AMD EPYC guests over loopback, on synthetic
workloads, unless a section says otherwise.

## Lookups

Measured on a 32-vCPU AMD EPYC guest with Linux 7.3, on loopback, with 2 million names, three servers of two cores each,
and every promise on. Other work ran on the guest's other cores. Identical runs differ by up to twice, so compare only
figures from one table. [The manual](../bench/README.md#method) gives the method.

All are of `7d47cf2`, before lookups were gathered for up to 4 ms.

### The worst day

One search for each system's highest rate, on `7d47cf2`. Interisland had half of the guest, and the peers ran on the other half at the same time.
No answer was wrong, and none of Interisland's was older or lost its ticket.

    bench/peers --tests worst-day --systems interisland --near 220000 --threads 6 --cpus 0-15
    bench/peers --tests worst-day --systems nsd knot --near 135000 135000 --threads 6 --cpus 16-31

| | highest rate on time | its worst p99 | lowest rate that failed | its worst p99 |
|---|---|---|---|---|
| Interisland | 200,000 | 44 ms | 220,000 | 58 ms |
| NSD 4.6 | 135,000 | 41 ms | 148,500 | over 1% unanswered |
| Knot 3.2 | 135,000 | 27 ms | 148,500 | over 1% unanswered |

A node then held up to 429 MiB. The limit depends on the machine's neighbours: [on a quicker day](overload.md#the-headline-did-not-repeat) 0.1.0 held 440,000 against NSD's 200,000,
but beside these runs it failed at 220,000. Cold nodes that are given such a rate from their first moment
are late for some seconds; on two slower guests an earlier build did not recover in any of twelve runs.

At the design load of 20,000 a second, three runs of `bench/worst-day` on a guest that ran nothing else. Median (range).
Those of 0.1.0 were on another such guest.

| The retrying client, ms | 0.1.0 | `7d47cf2` |
|---|---|---|
| worst 10-second window's p99 | 22.5 | 21.5 (21.0-21.5) |
| p50 | 0.66 | 0.66 (0.64-0.66) |
| p99.9 | 27.6 (27.6-28.2) | 25.1 (24.6-26.1) |
| on the survivors: p99 | 3.9 (3.8-3.9) | 2.8 (2.5-2.8) |
| their held names: p99 | 2.9 | 1.12 (1.06-1.15) |
| their held names: p99.9 | 7.2 (6.7-7.3) | 5.0 (4.5-5.8) |
| their misses: p50 | 3.8 (3.7-4.0) | 3.3 (2.9-3.4) |
| their misses: p99 | 68 (55-88) | 49 (45-60) |
| longest silence | 12 (9-13) | 11 (10-13) |
| CPU µs a lookup, the drain included | 117 (117-118) | 98 (93-98) |
| wrong, older, refused or unanswered, of 1.7 million a run | 0 | 0 |
| tickets, each answered once | not checked | 20,226 |

One lookup in a hundred is a miss and waits for the log, so the survivors' p99 is about the time of a quick miss.
A third of the lookups go first to the dead node and wait 20 ms, so p99 cannot be lower.

**Stock resolvers** wait a second or more before they try another server. With `--no-retry`, 27% of such a day's lookups went to the
dead node and would have waited so. A [floating address](../docs/guide/hosts.md), or a resolver that asks all
servers at once, avoids the wait.

### At saturation

A closed loop for 5 s, three rounds in one run on `7d47cf2`, with a worst day on the other cores. Median (range), in thousands a second.

    bench/peers --tests lookups --rounds 3 --seconds 5 --threads 7 --cpus 18-31

| | Zipf | for each core | uniform | for each core | resident MiB | restart s |
|---|---|---|---|---|---|---|
| Interisland | 694 (671-895) | 128 (127-166) | 902 (648-995) | 164 (122-179) | 294-303 | 1.0-1.6 |
| Knot 3.2 | 492 (461-496) | 92 (87-96) | 420 (412-426) | 78 (76-83) | 895 | 5.0-6.1 |
| NSD 4.6 | 439 (409-447) | 83 (74-87) | 428 (424-472) | 80 (78-88) | 1,121 | 7.2-7.7 |

In other runs, of earlier builds, the same test gave 0.9 to 1.4 times Knot's rate for each core by Zipf. Over four fifths of a
lookup is kernel time, and [a bare echo](lookup-speed.md#the-generators-share) is under twice as fast as Knot.

The tag `baseline` and `7d47cf2` in turn, three times each, with `--checkout`, on a guest that ran nothing else:

| | Zipf | for each core | uniform | for each core | resident MiB | restart s |
|---|---|---|---|---|---|---|
| `baseline` | 379 (378-429) | 110 (110-125) | 396 (367-419) | 115 (104-123) | 314-321 | 1.4-1.6 |
| Interisland | 632 (592-696) | 115 (105-128) | 703 (642-744) | 126 (115-134) | 292-293 | 1.1-1.2 |

The rate is 1.7 to 1.8 times the baseline's, because a node uses both of its cores. For each core the ranges overlap.

### TCP

`dnsperf -m tcp -c C -q Q` against one node of three, on a zone of 10,000 names, beside other work. Two labs of each build in turn,
and bursts of 3 s after a warm-up. Lookups a second:

| connections, outstanding | 0.1.0 | Interisland |
|---|---|---|
| 8, 400 | 170,000 to 297,000 | 417,000 to 590,000 |
| 100, 100 | 55,000 to 81,000 | 87,000 to 114,000 |
| 1, 1 | 2,000 to 2,700 | 3,400 to 3,900 |

One question at a time takes 0.22 ms, as it does over UDP. Knot and NSD, which run no fence, took 0.1 ms in [an earlier run](lookup-speed.md#tcp).

### What the fence costs

One island of three nodes, against three islands of one node, which send no rounds. Bursts of 3 s:
three at saturation, as median (range), and one at each other rate. The build was `7d47cf2`, and a worst day ran on the other cores.

    bench/fence-cost --cpus 18-31 --threads 7 --rounds 1 --seconds 3 --rates 0 0 0 200000 20000 1000

| Lookups a second | CPU µs each, without | with | p50 and p99 ms, without | with |
|---|---|---|---|---|
| 1,000 | 111 | 256 | 0.13, 0.31 | 0.26, 0.78 |
| 20,000 | 30 | 81 | 0.09, 0.22 | 0.17, 0.40 |
| 200,000 | 11 | 17 | 0.32, 0.70 | 0.46, 1.4 |
| saturation | 6.5 (6.3-7.2) | 7.6 (7.0-8.8) | 0.74, 4.7 | 0.91, 5.0 |

Saturation is 808,000 (709,000-826,000) a second without the fence, and 686,000 (611,000-778,000)
with it. At low rates nearly every query has its own round and wakes three threads: 20,000 a second
took a quarter of the island's six cores.

## The other interfaces

`bench/interfaces`, on three nodes of two cores that hold one zone of 2 million names and 40,000 small ones. The
figures are from one run at a load average of 48. The ranges of HTTP add three runs of that test alone, at 26 to 43.

| | measured |
|---|---|
| founding and starting the lab from zone files | 13 s |
| DNS over TCP, one node | [above](#tcp) |
| HTTP lookups, one node | 1,500 to 3,900/s on one connection; 30,000 to 51,000/s on 64 |
| HTTP lookups of a set of 4,000 records | 1,100 to 1,200/s |
| AXFR of 2 million records | 1.6 s |
| durable RFC 2136 updates, a serial each (`bench/peers --tests updates`, three runs on an idle guest) | **11,700, 12,200 and 14,700/s, against a target of 20,000**; 9,000 to 13,000 beside other work |
| bulk updates by HTTP, a serial each (three passes on one lab, at a load of 50) | 57,000, 120,000 and 156,000/s in one zone; 13,800, 12,300 and 13,800/s across 40,000, where each needs a commit of its own |

A lookup on one HTTP connection waits for about eight threads to wake in turn, half of them for the fence, so its
rate follows the machine's load.

From start to exit, `lookup` took 0.32 s (0.24 to 0.38) and `status` of nine gateways 0.37 s (0.28 to 0.41), nearly all of it the JVM's start. Those are
medians of 21 runs on seven busy cores.

## Misses

### Answering tickets

586,110 tickets for as many names were requested, answered and read from one inbox in 81 s, over a link of
100 Mbit/s. That is 7,200 names a second, in one run; 0.1.0 did 6,900 on the same busy machine. A name takes about 40 bytes of link each way, so at 2 Mbit/s the link is
the limit, at about 6,000.

### The state loop alone

`ticket.TicketBenchmark`, in the tests, runs the store with no log or sockets. Issuing is from two runs of 1.5 million tickets
for as many names, on `0434ab5`, once warm. Answering is from one run of 4 million for 800,000 names and 300,000 hosts, on `78daa8b`, where a
ticket took 74 bytes of disk.

| a ticket | the loop | with compaction and collection |
|---|---|---|
| issuing it | 11 to 14 µs | 21 to 28 µs |
| answering it, once its name has come | 12 to 14 µs | 24 to 26 µs |

In a running node, which also pays for the log's entries, issuing takes about 19 µs of the loop. A filter in memory spares it
two reads. The filter's gain should fade between 10 and 15 million tickets kept, which was not measured.

## Catching up

How soon an island is current after a blackout, and what that costs. The backlog is 3 million edits in
653,743 serials, for a zone of 2 million names, and every serial is kept. [The manual](../bench/README.md#method)
gives the method: real processes, three nodes pinned to two cores each, 20,000 lookups a second, and every
answer checked.

The machine was a 32-core AMD EPYC virtual machine. The table's times of catching up are of `e790237` on 14 cores, with another benchmark
on the rest. Its restarts and later sections had a **load average of 15 to 100** from other work, which shared the one disk. The peers'
figures are from an earlier run on another machine; `bench/peers` runs them side by side.

| | best peer | target | measured | met |
|---|---|---|---|---|
| bytes on a link, one direction, all but [spare repair](../docs/design/links.md) | 37.0 MB (IXFR through xz) | 18.5 MB | 17.3 MB | yes |
| current after the light time, 2 Mbit/s, 5% random loss | 148 s, and a round trip for each loss | 75 s | 68.3 s | yes |
| the same, in bursts of 50 | | 75 s | 69.4 s | yes |
| applying it, link unthrottled | 22.6 s (NSD, one node, not durable) | 11 s | 6.5, 7.3 and 8.1 s | yes |
| peak memory of a node meanwhile | 2,107 MiB (NSD) | 800 MiB | 534 to 609 MiB | yes |
| resident memory before the drain, under lookups | 748 MiB (BIND) | 375 MiB | 309 to 331 MiB | yes |
| resident memory 12 s after the drain, still under lookups | | 375 MiB | 367, 369 and 373 MiB at 2 Mbit/s, and 360 unthrottled, on `7d47cf2` | yes |
| the same, on a leader that has just sent a checkpoint | | 375 MiB | 375 to 401 MiB | **no** |
| restart to first answer, idle | 6.2 s (Knot) | 3 s | 1.4 and 1.5 s | yes |
| restart at the moment that an unthrottled drain ends | | 3 s | 2.3 to 3.2 s under load | in three runs of four |

Each lossy row is one run, with the loss on both hops and the leader killed after 10 s; neither needed a
round trip. The return direction carried up to 2.8 MB more. [Links](#links) has hundreds of
simulated runs. The killed leader, started again after the drain, fetches a checkpoint and then answers.

```sh
bench/worst-day --loss 0.05                 # add --burst 50 for bursts
bench/worst-day --link-rate 0 --kill none --cpus 18-31
```

An unthrottled drain follows the machine's other work. With eight processors in all and a load average of 15 to 35, it **missed** the target, at
11.5, 12.7 and 12.8 s. So did `7d47cf2`, at 12.8 s, in one run beside a worst day at full rate. In one run on a busy machine, NSD took the same
serials in 15 s and Knot in 26 s.

### Where a node's CPU and memory go

In the unthrottled run of 12.7 s, by thread, over the three nodes:

| | seconds |
|---|---|
| the state loop | 5.6 to 5.9 |
| lookups and the fence | 5.0 to 5.2 |
| the compilers | 2.1 to 2.4 |
| the log | 1.4 to 1.7 |
| RocksDB's flushes and compactions | 0.6 |
| the link, checkpoints, the collector and the rest | 1.2 to 1.9 |
| all | 15.9 to 17.7 |

Decoding, checking, hashing, history and the table take 2.9 to 3.0 s of CPU and make 0.66 GB of garbage when run alone
(`ledger.ApplyBenchmark` in the tests, three runs). A segment then holds the state loop for 3.2 ms at the median, and 21 to 25 ms at p99.
At 2 Mbit/s, with the leader killed, the survivors gave a miss its ticket in 9 ms at the median and 61 ms at p99 (one run).

Of one node's 351 MiB after a drain, the zone tables were about 150, the start-up cache 50, the heap 48, the libraries 36 and compiled code 15. The rest is mostly the buffers of RocksDB,
the compilers and the sockets. The heap follows the rate of lookups: at 100,000 a second, two nodes of 0.1.0 held 397 and 412 MiB.

### One huge transaction

2.4 million edits to the zone of 2 million names, through 3 + 3 nodes on eight processors. Only the node that was sent it
had more than 96 MiB of heap. Three runs of `bench/huge_transaction.py WORKLOAD FOLDER --heap 96m`:

| | |
|---|---|
| until it is acknowledged | 16.9, 17.6 and 28.0 s |
| until every node of both islands serves it | 21.1, 21.8 and 34.0 s |
| longest wait for a ticket | 0.08 to 0.21 s at the origin, 0.11 to 0.52 s at the replica |
| peak memory | 641 to 671 MiB; 1.0 to 1.2 GiB on the node that was sent it |

One run also killed a follower just after the transaction showed. It issued tickets again after 3.7 s, which the table leaves out.

### Ten times the backlog

One run each, unthrottled and without lookups, on the same three nodes of two cores. The larger had an
origin of one node. These runs are of commit b3695c5 or earlier, when a drain took twice the CPU.

| | 2 million names, 3 million edits | 20 million names, 30 million edits | ratio |
|---|---|---|---|
| until all nodes are current | 14.9 s | 149 s | 10.0 |
| CPU of a node | 19 to 21 s | 181 to 186 s | 9.4 |
| bytes on the link | 17.3 MB | 168 MB | 9.7 |
| resident memory before | 320 MiB | 1,706 MiB | 5.3 |
| peak memory | 524 MiB | 2,965 MiB | 5.7 |
| restart at the moment that it ends | 5.2 s | 16.8 s | 3.2 |
| restart 20 or 40 s later | 1.4 s | 2.7 s | 1.9 |

At 2 Mbit/s, 168 MB is 11 minutes of an 8-hour window. Memory stayed near its peak until the restart.

### The first copy of many small zones

40,000 zones of ten hosts, as the feed's messages with the zone list (`feed.FirstCopySize` in the tests).

| | MB |
|---|---|
| AXFR of them all through zstd -19 | 1.74 |
| zones as they were loaded | 1.55 |
| zones that have had transactions, each of which brings its 32-byte hash chain | 3.08 |

## Links

These figures come from a seeded simulation of the production post, link and relay over the emulator's
link model. Time is simulated, so they do not depend on the machine, and they leave out the work of
encoding and applying deltas. [Links](../docs/design/links.md) explains the mechanisms.

13 MB of messages wait on Earth as a contact opens. Earth to the orbiter takes 22 minutes and the orbiter to
Mars 10 ms, both at 2 Mbit/s. The stated loss is on **both** hops and in both directions, and the nodes
have no reports yet. Catch-up is the time until every gateway has read the last message, less the light
time. Bytes are whole bundles in both directions of the busier hop, until it has gone quiet. These runs were made before there was spare repair.

### Ordinary loss

| loss | runs | within 75 s | median | 99th percentile | worst | most bytes |
|---|---|---|---|---|---|---|
| 5%, random | 100 | 100 | 66.0 s | 66.0 s | 66.0 s | 16.8 MB |
| 1%, bursts of 50 | 100 | 100 | 65.6 s | 66.5 s | 67.2 s | 16.8 MB |
| 5%, bursts of 50 | 100 | 100 | 66.3 s | 68.3 s | 68.8 s | 16.9 MB |
| the same, and each island's leader killed midway | 300 | 300 | 69.2 s | 71.8 s | 74.2 s | 17.4 MB |

### Without spare repair

This is what `spare_share = 0`, an agent or a neighbour at version 0.1 gives.

![Catch-up time against loss, with and without erasure coding](catch-up-loss.png)

Past about 10%, a first transfer costs a round trip (2,640 s), since repair is sized before any report
can arrive. Later transfers are sized to the loss reported. Each point is 12 runs, from
[this table](catch-up-loss.csv); it was measured at commit `5db0cd2`, the last with both designs.

| 40 runs with 5% loss in bursts of 50 | median | worst | most bytes |
|---|---|---|---|
| return links of 2 kbit/s (`thin`) | 67.0 s | 68.5 s | 17.1 MB |
| Earth's contact lasts 40 s, every hour (`short`) | 3,628 s | 3,630 s | 17.4 MB |
| an unannounced outage of 10 minutes, midway (`outage`) | 2,765 s | 2,767 s | 34.3 MB |

### Running it

The arguments are the number of seeds, and then cases as `setting:loss percent:burst length`.

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp target/classes:target/test-classes:$(cat target/classpath) \
  interisland.dtn.stream.LossStudy 100 plain:5:1 plain:5:50 failover:5:50
mvn test -Dtest=FaultsTest -Dseeds=1000    # random plans and faults
```

## Zone tables

One thread, without sockets or a log, on the full-size workload (2 million names, 3.1 million
records). The machine is a 32-core AMD EPYC virtual machine that was busy with other work, so ranges
are wide.

| step | result |
|---|---|
| table size | about 140 MiB |
| read the 184 MB zone file | 5.1–5.5 s |
| save a checkpoint | 0.23–0.26 s |
| load a checkpoint | 0.13–0.55 s |
| parse the 3 million edits' text | 2.6–2.9 s |

[Catching up](#catching-up) has the cost of applying them.

Query bytes to reply bytes, with EDNS, in batches of 32. Each run gives the median of seven passes over a
million queries; the ranges span five runs.

| traffic | one at a time | with the batch's memory fetched first |
|---|---|---|
| 1,000 names, all in cache | 224–418 ns | 257–397 ns |
| Zipf | 449–599 ns | 422–488 ns |
| uniform | 692–875 ns | 518–733 ns |

A lookup allocates nothing; fetching a batch's memory allocates 4 bytes a query.

To repeat, run this twice: the first run writes the checkpoint that the second loads.

```console
$ mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/test.classpath
$ java --enable-native-access=ALL-UNNAMED -XX:+ExplicitGCInvokesConcurrent -Xmx1500m \
    -cp "target/classes:target/test-classes:$(cat target/test.classpath)" \
    interisland.zone.lookup.TableBenchmark WORKLOAD_FOLDER /tmp/zones.saved
```

## Ten times the size

An island of five nodes with one down holds 20 million remote names and 10 million open tickets, and
serves 200,000 lookups a second. [Catching up](#ten-times-the-backlog) has the
backlog at this size, which this run leaves out.

```sh
bench/ten-times                                             # 32 cores, 30 GiB of memory, 30 GB of disk
bench/ten-times --scale 0.02 --rate 5000 --tickets 60000    # a rehearsal, in a few minutes
```

### Two runs

Two runs on a 32-core AMD EPYC virtual machine, with one disk for all. The first (`0482298`) had 24 cores, four for each node.
**It was stopped in its last step**, the reading of every inbox. The second passed whole. It had all five nodes, Earth and the generator on
six cores of a busy machine (`--cpus 6-11 --rate 30000 --seconds 10`), and the tickets' code of `eeb8280`.

| | 24 cores | 6 cores | target |
|---|---|---|---|
| the machine's load average, the benchmark included | 8 to 17 | 12 to 46 | |
| timed lookups a second | 200,000 | 30,000 | 200,000 |
| their worst 10-second p99 | 21.0 ms | 21.0 ms | 50 ms |
| wrong answers, older serials and unanswered | 0 in 12 million | 0 in 299,000 | 0 |
| new tickets a second, by the million | 28,900 to 37,500 | 20,100 to 26,300 | 20,000 |
| disk a ticket, the log included | 92 to 111 bytes | 92 to 115 | about 100 |
| resident memory, with no tickets | 1,575 MiB | 1,586 | 16 GiB |
| resident memory, restarted with all tickets | 1,622 MiB | 1,631 | 16 GiB |
| highest memory of any node | 3,071 MiB | 3,076 | 16 GiB |
| the leader killed and started, until it answers with all tickets | 2.0 s | 2.4 | |
| the fifth node's return, having missed every ticket | 10.1 s | 6.0 | |
| the 1,000 oldest tickets answered, from the link's opening | 22 s | 23 | |
| all tickets answered, on all five nodes | 10,179,804 in 536 s | 10,024,702 in 665 s | all |
| widest gap in open tickets between nodes, asked in turn every 5 s | 2,560 | 2,560 | |
| tickets found once in their inbox, with the right answer | not finished | all 10,024,702 | all |

A fifth of the lookups go first to the dead node and wait 20 ms, so p99 cannot be below that. At 200,000 a second, those that went
first to a live node had a p99 of 2.8 ms, and their misses 10.5 ms. A lookup cost the nodes 35 µs of CPU in all.

Tickets are issued with the island saturated. On 24 cores a miss then took 94 ms at the median and 442 ms at p99, and none was refused.
No lookups run while they are answered. The names took 78 MB of link one way and 82 MB the other.

The highest memory is that of the node that installs a peer's checkpoint, and holds its zones twice for a moment. The others peaked at
2,218 MiB at most.

### Their steps

The workload, the client and the checks are those of [the other benchmarks](../bench/README.md#method), at scale 10.
Earth has one node, and a direct link of 20 Mbit/s and 1 s that is closed for 14 days.

1. The leader is killed. 300,000 addresses ask the other four, over UDP, for random names out of
   2 million that are not held, with up to 4,000 misses outstanding. The first 1,000 tickets are noted.
2. Time skips to day 13. After 20 s of warm-up, 60 s of lookups are timed: Zipf, 10% absent and 1%
   misses, to all five nodes. No zone changes meanwhile.
3. The dead node starts. The log has moved on, so it fetches a checkpoint of 2 GB.
4. The leader is killed and started again, with no lookups running and its files in the page cache.
5. The link opens. The noted tickets are fetched, and checked in their hosts' inboxes.
6. Once no node has an open ticket, every host's inbox is read, and compared with all the tickets that it was given.

After steps 2, 3 and 4 every noted ticket must still be pending, on the restarted node too. The command
fails if tickets are still open after `--answer-seconds` (1,800).

## Federations

All runs use the federations of [`lab generate`](../examples/README.md#large-labs-and-several-hosts), with 1% loss on every
link. Simulated figures are of the links as of commit `c2ff616` (at `speed=1`, `1601957`), and those of real processes of `78c796d` unless another is named. Each is one run.

![The targets against the number of islands](federation.png)

| target, from 10 to 300 islands | result |
|---|---|
| current within 1.2× the plan's earliest arrival | met for all 10,464 arrivals of Earth's ordinary updates. **Missed** for 143 of 96,876 in a burst that outlasts a pass. On paths under a second, **missed** in real time for 1 of 2,260 arrivals from other islands, at 1.21 |
| link bytes within 1.3× those of one subscriber | **Missed** from a hub to an orbiter on a quiet feed (1.4 to 1.6, at most 0.7 MB in four hours), and on the way back when a burst outlasts a pass (1.5) or detours towards a dead orbiter. Otherwise met |
| an outpost's CPU and p99 are flat | met |
| an outpost's memory is flat | within 8% when idle. The loaded runs below, before its heap could shrink, **missed** it |
| an idle small node within 2% of a core and 128 MiB | met for memory in the first minutes, at 123 MiB. After half an hour a follower meets both and the leader is at both limits. **Missed** for CPU until then, and by an outpost, at 129 MiB or more |

### Arrival and bytes

```sh
bench/federation/simulate islands=100               # about two minutes
bench/federation/simulate islands=100 followers=1   # one outpost behind each hub subscribes
bench/federation/simulate islands=100 bulk=300000   # and a burst of names from Earth; half an hour at 300 islands
```

The production code runs for four mission hours in virtual time, at speed 10, with one gateway an island. Earth adds 200
names every ten minutes, and every other island one name an hour. Each transaction is timed at each subscriber.

| islands | 10 | 30 | 100 | 300 |
|---|---|---|---|---|
| arrivals from Earth | 216 | 696 | 2,376 | 7,176 |
| their time over the earliest, at worst | 1.002 | 1.004 | 1.002 | 1.004 |
| arrivals from Earth with a burst of 300,000 names | 2,916 | 9,396 | 32,076 | 96,876 |
| those over 1.2 | 0 | 0 | 0 | **143** |
| arrivals from other islands | 68 | 228 | 1,964 | 13,116 |
| those over 1.2 | 3 | 30 | 96 | 420 |
| those over 1.2 at `speed=1` | 0 | 0 | 1 | not run |
| median lateness in ms, and at `speed=1` | 154, 22 | 188, 22 | 420, 42 | 504 |
| the most that any of them was late, in seconds | 0.5 | 2.8 | 5.4 | 16 |

Nodes' timers run in real time, so speed 10 makes their delays ten times as long. The shortest path takes 0.12 s.

The bound times each transaction as if it had the links to itself. The burst fills an outpost's link for 31 s, so where a pass ends within that time, the rest waits
40 minutes for the next. Those are the 143. If each transaction queues behind the earlier ones on the last hop, at 8 bytes an edit (`in_turn` in the output), 44 are over.
With 1,500,000 names at 30 islands, 5 of 44,196 are over (at worst 1.24), and none in turn.

Bytes are those of the busiest link of each kind. The ratio is to the same run with one subscriber behind each hub.

| MB (ratio) | 10 | 30 | 100 | 300 |
|---|---|---|---|---|
| Earth to a trunk | 6.9 (1.00) | 7.0 (1.01) | 7.6 (1.00) | 8.5 (1.00) |
| a hub to a trunk | 0.35 (1.04) | 0.46 (1.08) | 0.57 (1.06) | 0.81 (1.05) |
| a hub to an orbiter | 0.23 (**1.57**) | 0.56 (**1.57**) | 0.51 (**1.43**) | 0.70 (**1.48**) |
| the same with the burst | 2.8 (1.04) | 3.2 (1.13) | 3.4 (1.12) | 3.7 (1.08) |
| an orbiter to its hub | 0.23 (1.20) | 0.74 (1.15) | 0.66 (1.16) | 0.83 (1.14) |
| the same with the burst | 0.26 (1.21) | 0.79 (1.19) | 0.70 (1.19) | 1.12 (**1.51**) |
| an orbiter to an outpost | 0.06 (0.99) | 0.06 (1.06) | 0.07 (0.97) | 0.06 (0.96) |

- In both runs every outpost publishes a zone, whose acknowledgements and reports are most of the one-subscriber figure from a hub to an orbiter.
- A message [crosses each link once](shared-letters.md), but each outpost needs a sealed stream frame of its own for it, and for each heartbeat.
  Those stream frames are [most of the excess](shared-letters.md#sheets-for-each-outpost). `hubs_to_orbiters` in the output gives the bytes by kind.
- The 1.51 is the end of the burst, which missed a pass and goes back through the hub to the other orbiter. No pass of the lone subscribers ends then.
- With 1,500,000 names at 30 islands, a hub sends an orbiter 12.1 MB (1.07), and the link back carries 0.89 MB (1.27).
- With 300,000 names and one orbiter dead, the other gets 3.8 MB (1.23). It can try other outposts as ways to the dead one: with `seed=18 hours=2 dead=orbiter1b`, one of them carried 1.3 MB back.

With an orbiter, a trunk and an outpost silent for all of eight hours (`islands=100 hours=8
dead=orbiter1a,trunk2a,outpost3`), all 4,704 arrivals from Earth were within 1.003× of the earliest by the remaining links.

### Real processes on separate machines

```sh
bench/federation/drive work/spread --seconds 420 --settle 780 --rate 5 --misses 4 --earth-more 200   # on a client
bench/federation/usage /var/tmp/lab 25   # on each host
```

Each island has three gateways and a client, which makes up to five lookups a second and an update a minute (Earth: every
five seconds, with 200 more names). Each outpost also misses four names of other islands. Every answer is compared with what its serial must
hold, and no serial may go back. The lab ran at speed 60, about ten processes to a virtual machine of 3 cores and 12 GiB.
Round trips between the machines took 2 ms or more, and their processors can differ twofold. The three smaller labs ran on
`659796e`, with two misses and no extra names; there the largest had 210 MiB.

| before any fault | 10 islands | 30 | 100 | 320 |
|---|---|---|---|---|
| processes | 34 | 94 | 316 | 1,004 |
| an outpost's node, mean % of a core | 3.4 | 5.6 | 4.9 | 4.4 |
| its median resident MiB | 167 | 176 | 184 | 188 |
| outposts' lookups in the first minute, p99 ms | 8.0 | 7.9 | 7.5 | 7.4 |
| a hub's node, mean % of a core | 9 | 21 | 21 | 17 |
| Earth's node, mean % of a core | 8 | 9 | 26 | 24 |

Only the largest ran on through faults to its end, on 108 machines: 100 as above, three of 4 cores for Earth, four for the
emulators and one for the clients. After a minute, one orbiter of each of the 11 hubs and three trunks were killed, and left
dead to the end: 2.8 mission days, of which 2.4 were skipped. Hosts lost power eleven times, including all of Earth at once and all of a hub. 34 more
gateways were killed, and ten hosts were cut off for 15 s.

| | |
|---|---|
| answers checked | 778,218; none wrong, none older |
| lookups that no gateway answered in two tries each | 220 of 654,161; whole islands were down at times |
| outposts' lookups, p99 | 5.6 to 8.6 ms in six of the seven minutes. In the partition's it was 203 ms, as the client waits 200 ms for a silent node |
| updates | 2,317, and all 960 gateways reached the last serial of every zone that they follow |
| tickets | 1,232, all answered once |
| converged and checked | 149 s (2.5 mission hours) after the load ended |
| packets that went in circles | none |

An idle outpost's gateways, on `7d47cf2`, held 129 to 133 MiB at the median among 10 islands and 135 to 143 among 320; 149 at most. They ran alone from a spread lab at
speed 60, and were read from 2 to 5 minutes after their start.

## The history checker

Each is one run of commit 7d47cf2, at 20,000 lookups a second. None broke P1 to P4 or P6 to P8. **Bold figures miss their
[targets](../checks/README.md#time-targets).** [The journal](history-checker.md#the-run-on-7d47cf2) has earlier runs, in some ways better.

The separate machines are nine virtual EPYC ones, with an MTU of 1,500. A gateway has 2 cores, which also carry its network tunnels;
those of Tharsis are often over 90% busy. Each other run had one such machine of 8 cores for its lab and clients, and kept it as busy.

| | separate machines | huge transaction | lost and older disks | member changes | upgrade from 0.1.0 |
|---|---|---|---|---|---|
| command | `prepare --seed 3 --names 200000`, and `record` | `run --huge 2400000 --faults 0` | `run --seed 5 --faults 24 --doctor --probe` | `run --wide` | `run --upgrade PROGRAM --faults 0` |
| faults | 104 in 834 s: 40 power cuts (10 of three gateways at once), 28 pauses, 16 partitions, 20 one-way | 11 kills at the origin, 2 at the replica | 27, of all eight kinds | 10 changes, and 28 faults | 6 steps, and 13 faults |
| lookups | 18.4 million | 8.0 million | 6.7 million | 11.2 million | 7.4 million |
| of those, refused and unanswered, struck nodes and spares included | 14.3% and 7.2% | 4.5% and 2.1% | 9.8% and 6.4% | 8.0% and 35% | 11.3% and 4.7% |
| updates saved, and of those by the large writer | 153,004 and 118 | 59,077 and 54 | 40,237 and 47 | 99,258 and 49 | 53,339 and 55 |
| tickets answered | 81,896 | 47,573 | 32,909 | 42,121 | 36,140 |
| `silence_ms`: median, worst | 27, **59** | 20, 28 | 20, **62** | 22, **52** | 38, **57** |
| faults with over 50 ms of silence | **1 of 74** | 0 of 5 | **1 of 15** | **1 of 16** | **3 of 13** |
| `updates_ms`: median, worst | 448, **1,308** | 334, 421 | 441, 897 | 324, 460 | 476, **1,362** |
| `tickets_ms`: median, worst | 536, **1,809** | not measured | 561, 736 | 431, 526 | 537, **2,583** |
| faults that stopped either for over 1 s | **5 of 74** | 0 of 5 | 0 of 15 | 0 of 16 | **1 of 13** |
| `worst_late_share` | **0.013** | **0.012** | 0.007 | **0.012** | **0.076** |

All of the upgrade's misses came while Tharsis mixed the two versions. In the probe, the first asking cost 227 kB and each further one 3 kB.

Speeds differ between such machines, and from minute to minute: [on other such machines](starved-machines.md), with all faults at Tharsis,
six short runs gave a `worst_late_share` of up to 0.083, silences of up to 69 ms and stops of up to 4.1 s. Three more stayed under 0.006, where
[0.1.0 beside them](starved-machines.md#old-and-new-on-the-same-machines) had 0.26 to 0.39 and slower restarts. On the separate machines:

- A partition cut one gateway off from its two peers, and the clients still reached it. Seventy of the faults struck Tharsis.
- At Tharsis, 1 of 728 overlapping 10-second windows was over 1% late. Over the whole run its three gateways, while
  sound, were late with 0.1%, 0.1% and 0.25%. Earth, with a ninth of the lookups, was late with 0.01%.
- **A restart under this load is slow.** A gateway whose power was cut answered again 4 to 19 s after its start at Tharsis, and 5 to 8 s at Earth.
  It took up to 36 s if its island was struck again meanwhile. Until then it refuses, a client must ask another node, and the island has no spare.
- The time targets leave that period out. They cover 68% of Tharsis's local lookups, and 74 of the 94 faults that struck one gateway.
  Of all its local lookups, struck nodes included, 24.5% were late, refused or unanswered.
- With a whole island cut and only two gateways started, updates were saved again 18 s after the cut at Tharsis, and 9.4 s at Earth.

### At full size, without faults

Three gateways on two-core machines of their own held the 2-million-name zone, at commit 02c45bc. A fourth machine ran
`bench/lookups HOST:PORT... --warm-up 15 --seconds 300`: 20,000 lookups a second, with no updates or misses.

| lookups | wrong, refused or unanswered | p50 | p99 | p99 of the worst 10 s | peak resident memory of a gateway |
|---|---|---|---|---|---|
| 6.0 million | 0 | 2.8 ms | 14.1 ms | 27.1 ms | 366 to 387 MiB |

The network's round trip is at least 2 ms. The generator fell behind for 2.4% of the lookups, which only adds to these times.

## The simulation

Each seed ran once. 100,000 take 40 minutes on 14 cores.

| seeds | commit | failed |
|---|---|---|
| 21,600, in 27 runs from 2000000, 2010000 and so on | `7d47cf2` | 1 |
| 100,000, from 300000 | `f8be0c1` | 3 |

Of the four, three were faults in the check and one a false alarm; all are fixed. None gave a wrong answer or lost data.
[The journal](simulation.md#the-campaign) has each cause.

## Returning, against 276fc31

This comparison is later than the rest: "now" is 0.2.0, with [effects](returning.md).

Seconds from the process's start to its first answer, with 2 million names and 20,000 lookups a second. Each number is one run, and no
answer was wrong or older. `bench/come-back` ran on eight processors of a busy machine, two for each gateway; a kill there keeps the page cache.
Its drain follows its flood, so the island is also answering over 100,000 tickets.

| one machine | target | 276fc31 | now | met |
|---|---|---|---|---|
| idle | 1.5 | 1.4, 1.4 | 0.9 | yes |
| 15 s away in a flood of 6,000 misses a second | 3 | 6.4, 5.5 | 3.0 | barely |
| 15 s away in the drain | 3 | 10.0, 7.1 | 4.2 | **no** |
| 5 s away in the drain | 3 | 6.1, 4.5 | 3.2 | **no** |
| the whole island, until one node answers | | 3.2, 2.6 | 2.2 | |
| an empty disk, in the drain | 1.5 times the 0.15 s of a local copy | 6.1 | 3.3 | **no** |
| bytes that a follower writes for each edit of the drain | | 1,728 | 1,606 | |

The rest was measured before writes were weighed, on c0afff0 or 7914bbe.

| with an untouched zone of 18 million names, and no flood | target | 276fc31 | c0afff0 | met |
|---|---|---|---|---|
| idle | | 4.2 | 1.5 | |
| 15 s away in the drain | 5 | 9.4 | 4.5 | yes, but with few tickets |
| the whole island | | 5.2 | 2.3 | |

![Return against size and time away](come-back.png)

The separate machines are virtual, with two cores each, which also carry their network's tunnel. A power cut there drops unsynced writes. `bench/hosts-day` gave the load.

| separate machines | target | measured | met |
|---|---|---|---|
| 15 s away in the drain | 5 | 7.3 | **no** |
| the whole island in the drain | 5 | 3.0 to 3.6 | yes |
| the three lose power in turn, one every 10 s for five minutes | | 1.7 to 9.0; median 3.4 | |
| p99 of the worst 10 s of that, for a client that retries after 20 ms | 50 ms | 43 ms, with no lookup unanswered and 36 ms of silence at most | the generator was late with 0.6%, so not shown |

The drain covered about the first seven of those 30 cuts. Without the start-up cache, one return took 10.9 s and so met the next cut, and 13% of the
lookups of 10 s were late. The same turns by `bench/come-back --in-turn 300` on one machine gave returns of 1.7 to 3.9 s and a worst p99 of 25 ms.

## Versions 0.2 to 0.4

These left the manual when it was cut to version 0.5. They are from builds of 0.2.0 unless they say otherwise, and have the targets of that time. A few are from early builds of 0.5, and have been measured again since.

### The worst day, before 0.5

A blackout of 14 days ends, 3 million edits drain over a 2 Mbit/s link, lookups run at their peak and the leader is killed. [The method](../bench/README.md#the-days-steps) is below.

The target is three times the better peer's rate, with a p99 of 50 ms in every 10 s. It is missed: the ratio is **1.75 at most**. These are from `bench/versus --seed 77 --load-only`
on one idle guest, by Zipf; the one uniform run at our rate failed, on a busy guest with the generator behind. The lead comes from the zone's size and the drain: at a fiftieth of the size, NSD was ahead of an earlier build.

| | lookups a second that passed three runs of three | worst p99, ms | peak MiB | the next rate tried |
|---|---|---|---|---|
| Interisland | 280,000 | 36, 46, 26 | 620, 641, 539 | 320,000 failed twice |
| Knot | 160,000 | 25, 20, 24 | 3,716 | 180,000 failed once, with the generator behind |
| NSD | 140,000 | 26, 21, 24 | 2,092 | 160,000 failed once, narrowly |

At 20,000 lookups a second, `bench/worst-day --seed 5081` ran for a build of 0.5.0 and for 0.4.0 in turn, on an idle 32-core guest.
All three runs of 0.5.0 passed, with every answer and all 20,136 tickets right. One run of 0.4.0 passed, and a time limit cut the other two off in their last step.

| | target | 0.5.0 | 0.4.0, once |
|---|---|---|---|
| a survivor's CPU | 30% | **72, 69, 67** | **66** |
| the survivors' p99, ms | 10 | 9.0, 9.2, 8.4 | 8.4 |
| their misses' p99, ms | 50 | 38, 33, **56** | 38 |
| peak memory, MiB | 450 | **500, 504, 507** | **502** |
| current, in seconds after the light time | 75 | 68, 68, 68 | 68 |
| Earth's link, MB | | 17.2 in each | 17.2 |

[The journal](cost-of-the-rules.md) has all six runs. On a busy guest, one `--uniform` run of 0.2.0 was current in **80 s**, and one run of an earlier build with 5% loss in 71.5 s.
[Those runs](worst-day-rate.md) also show where the CPU goes.

#### Costs beside their limits, before 0.5

`bench/worst-day` prints these for a survivor. Each list is from `--load-only` runs of 0.3.0 and 0.2.0 in turn, on a guest that ran nothing else.
The runs at 20,000 a second shared that guest with a second lab. Every answer was right.

| | limit | target | 0.3.0 | 0.2.0 |
|---|---|---|---|---|
| at 280,000 a second, `--seed 127 --threads 8`: late in the worst 10 s, % | | 1 | 0.06, 0.06, 0.25 | **1.03**, **2.19**, 0.04 |
| Java's time for a lookup, µs | 0.16 | 0.5 | **1.21, 1.19, 1.32** | 1.75, 1.69, 1.49 |
| a miss, µs | 5 | 25 | **90, 85, 98** | 90, 90, 105 |
| at 20,000 a second, `--seed 113`: CPU, % | 13 | half of 0.2.0's | **48, 50, 49** | 46, 46, 50 |
| an edit, µs | 0.28 | 1.2 | **2.7, 3.3, 3.0** | 3.3, 2.9, 3.1 |
| disk written for an edit, bytes | 56 to 125 | 200 | **616, 593, 619** | 618, 610, 607 |
| peak memory, MiB | 150 | 450 | **498, 494, 496** | 489, 496, 498 |

At a fifth of the size, c1116320 and an early 0.5 ran in turn, beside four other labs (`--scale 0.2 --seed 77 --load-only`, 20,000 a second).
The generator fell behind in the older build's first run, so it shows nothing. Every answer was right.

| | an early 0.5 | c1116320 |
|---|---|---|
| CPU, % | 61, 60, 62 | (89), 65, 61 |
| an edit, µs | 2.9, 3.0, 2.9 | (4.6), 3.6, 3.4 |
| disk written for an edit, bytes | 296, 302, 221 | (284), 347, 335 |
| peak memory, MiB | 305, 305, 313 | (311), 316, 312 |

### Lookups and updates, before 0.5

| | command | target | measured |
|---|---|---|---|
| a lone query | `dnsperf`, one at a time | 1 ms | 0.33, 0.34 ms |
| the worst second's p99 at 20,000 a second: a cold island, then its leader dead, then returning | `bench/fresh-island` | 50 ms | 17, then 26, then 25 ms, in one run |
| HTTP lookups a second at one gateway, on otherwise idle cores | `wrk`, one connection | | 6,563, 6,169, 6,147 |
| | 64 connections, after 4 s | | 16,174, 16,988, 10,309 |
| durable RFC 2136 updates a second | `dnsperf`, 1,000 outstanding | 30,000 | **6,700** in the first 4 s, rising to 30,300, in one run |
| bulk updates over 40,000 zones, against one zone | 100,000 transactions | twice as long | **3.8 times**, in one run |
| an idle gateway's memory, 3 minutes after its start | a lab of `examples/small.toml` | 200 MiB | 149 to 154 MiB, in one run |
| its CPU then | | 3% | 2.3%, and **3.3%** as the leader |

### Misses, before 0.5

The target is a ticket within 50 ms at p99. A ticket waits for a sync, so its slowest times follow the disk's.

| load | command | p99, ms | with the leader dead |
|---|---|---|---|
| 200 a second from 7,500 addresses, beside 20,000 lookups, on an idle machine | `bench/misses --scale 0.25 --seconds 12 --misses 200` | 18, 18, 18 | 37, 37, 37 |
| 6,000 a second | `--misses 6000` | 23, 20, 22 | 39, 38, 39 |
| the same on a later build, with a busy disk | | **84**, and **483** in the untimed first 15 s | 40 |
| 20,100 a second from one address | `bench/interfaces --tests tickets inbox` | 45 | |

At 100 misses a second beside other work, each of three builds missed the target somewhere. A bare sync took up to 181 ms in the second run and 103 ms in the third.
No command in `bench/` repeats these.

| beside | p99, ms |
|---|---|
| one gateway: nothing | 9, 13, **62** |
| 400,000 updates in one call | 36, **173**, 34 |
| `zone add` of 2 million names | 36, 42, 17 |
| three gateways: nothing | **90**, 17, 14 |
| small updates | 19, 46, 17 |
| those, and a follower that stalls for 0.45 s of each second | **164**, 15, 20 |
| those, and a dead follower | 26, 17, 15 |

Behind one host's 1.8 million misses at a relay, 128 other hosts waited at most 20.9 s on a round trip of 20 s, against a target of 27 s
(`bench/turns --names 2000000 --delay 10 --nodes 1 --far-rate 2e7 --near-rate 2e6`, one run). `expected_at` should be within 10% for 95 of 100 tickets.
In one run each, it was for all 137 at 500 kbit/s, but for **113 of 145** at 64 kbit/s with loss. In the largest run, before a correction of 12%, the flood's own tickets came **29%** late.

#### Floods, before 0.5

`bench/floods --scale 0.25 --seconds 5 --flood-rate 400000` times 20,000 ordinary lookups a second, 1% of them misses, beside each disturbance.
It ran twice on eight cores, and every ordinary lookup was answered. A flood of new names from thousands of addresses cannot be told from demand, and was not measured.

| beside | held names' p99, ms | misses' p99, ms |
|---|---|---|
| nothing | 5.0, 5.8 | 49, 20 |
| 900 TCP clients that send a byte at a time | 6.0, 6.8 | 19, 20 |
| 900 that ask and never read | 6.9, 6.4 | 20, 24 |
| absent names in a held zone | 4.9, 5.5 | 26, 19 |
| one miss from every host | 9.5, 6.5 | **70**, 31 |
| new misses from one host | 6.4, 6.1 | 24, 22 |
| the same at 75,000 a second; only the second run's build limited one address | 14, 13 | **246, 58** |

### A gateway that comes back, before 0.5

These are seconds from the process's start to its first answer, with 2 million names and 20,000 lookups a second, in one run each. `bench/come-back` ran on eight
cores, and its kills keep the page cache. `bench/hosts-day` loaded separate two-core virtual machines, whose power cuts drop unsynced writes.

| | target | measured |
|---|---|---|
| one machine: idle | 1.5 | 0.9; 0.3.0 copies its zones, which adds about 0.2 |
| 15 s away in a flood of 6,000 misses a second | 3 | 3.0 |
| 5 s away in the drain; 15 s away. Version 0.5.0, until it answers from its own table, in three runs on an idle guest | 3 | 3.0, **4.2, 5.1**; **4.1 to 5.8** |
| 15 s away, in three runs on a guest that was short of CPU: through a peer; from its own table | 1.5; 3 | **1.6 to 2.6**; **7.6 to 9.2** |
| 15 s away, with 18 million more names that do not change, and few tickets | 5 | 4.5 |
| an empty disk, in the drain | 1.5 times a local copy's 0.15 | **3.3** |
| separate machines: 15 s away in the drain | 5 | **7.3** |
| the whole island, in the drain | 5 | 3.0 to 3.6 |
| the three lose power in turn, one every 10 s for five minutes | | 1.7 to 9.0; median 3.4 |

In those turns the worst 10 s had a p99 of 43 ms against 50, but the generator fell behind, so the target is **not shown**. Without the start-up cache one return took 10.9 s, and
**13%** of 10 s of lookups were late. After its flood, `bench/come-back` peaks at **498 to 606 MiB** a gateway, against 450.

### Faults, before 0.5

The first column is one run of `checks/history run --timed --faults 24 --seed 11 --rate 5000`, with the whole lab on eight cores. The second is
[the independent check](independent-check.md): 99 faults on separate two-core machines, with zones of 200,000 names and a hot wildcard. A bare UDP echo
had a p99 of 8 ms there, and the host withheld 3 to 11%. Neither run had a wrong answer, an older serial, or a lost update or ticket.

| at worst | [target](../checks/README.md#time-targets) | one machine | separate machines |
|---|---|---|---|
| with one gateway struck, updates or tickets stop for | 1 s | 491 ms | **5.4 s**; over in 18 faults of 68 |
| lookups stop for | 50 ms | **54 ms**; over in 1 of 17 | **73 ms**; over in 5 of 68 |
| late lookups in 10 s, as the gateways lose power in turn | 1% | | **33%** |
| a gateway returns in; the whole island in | 5 s | | **15.5 s**; **8.9 s** |

### Links, before 0.5

`bench/cuts` runs the production transport in simulated time, so it depends on no machine and leaves out encoding and applying. Earth sends 13 MB
through an orbiter 22 minutes away. Both hops carry 2 Mbit/s and lose 5% in bursts of 50. The target is to be current, after the light time, within 1.5 times
the earliest that the link's real up-times allowed, in 95 runs of 100.

| unplanned trouble | earliest | median | runs within the target | spare repair |
|---|---|---|---|---|
| a cut of 6 s | 66 s | 79 s | 10 of 10 | 205 MB |
| a minute | 120 s | 158 s | 10 of 10 | 331 MB |
| an hour | 3,660 s | 5,105 s | 10 of 10 | 282 MB |
| ten lengths, from 1 s to an hour | | | 100 of 100 | |
| 30 s, and then Earth's leader dies | 90 s | 120 s | **8 of 9** | 287 MB |
| contacts of 15 s, half of them cut for 5 s | 5,775 s | 7,211 s | 21 of 21 | 5 MB |
| contacts of 15 s, half of them missed | 8,655 s | 14,400 s | **22 of 36** | 8 MB |

Without spare repair, as with `spare_share = 0`, an agent or a neighbour at 0.1, a cut of 6 s to half an hour costs a round trip.

### Federations, before 0.5

`bench/federation/simulate islands=1000 hours=1` runs the production code in virtual time, with one gateway an island and 1% loss. It takes 35 minutes and 15 GB.
The target is 1.2 times the plan's earliest arrival. In one run, all 5,994 arrivals from Earth were within 1.005 times. Of 33,933 from other islands **271** were over, by 11 s at most;
the simulation runs at speed 10, which makes nodes' own delays ten times as long.

With 300 islands, all 1,794 from Earth were within 1.004 times, and **93** of 3,279 from others were over, by 14 s at most.

By estimate, these break first at 10,000 islands behind 323 hubs.

| what | why | remedy |
|---|---|---|
| Earth's memory and timers | Hubs that follow everything make 3.2 million subscriptions, so an idle one may wait 40 minutes for its turn. | hubs follow only what they need |
| Earth's log and links | They carry over 2,000 messages a second, and 646 neighbours take up to 8 GB for coding. | a tier between Earth and the hubs |
| a hub's start, and each new plan | It searches the plan once for each origin, on the state loop. | one search from the hub |
| a popular partial replica | Its origin writes a heartbeat a minute to each holder. | subscribe to it whole |
| every node | It holds all keys and contacts, and a plan in which most links change crosses every link whole. | plans by region |
