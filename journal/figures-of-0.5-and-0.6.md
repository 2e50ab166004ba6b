# The figures of versions 0.5 and 0.6

This was the manual's page of figures at 6dca467d, before [the manual was shortened](short-manual.md). A figure is from a build of 0.5, unless its section says otherwise. A few are from early builds of 0.7.
A **bold** one missed its target. An island is three gateways with two cores each, on loopback in a 32-core AMD EPYC virtual machine. [The benchmarks](../bench/README.md#method) give the method.

## The worst day

A blackout of 14 days ends. Three million edits to a zone of two million names arrive over a 2 Mbit/s link, lookups run at their peak, and the leader is killed.
A rate passes if 99% of the lookups in every 10 s are answered within 50 ms, and every answer is right. [The method](../bench/README.md#the-days-steps) has the details.

### The highest rate

An island of version 0.6 holds 300,000 lookups a second. That is **1.9 times** NSD's rate, against a target of three times the better peer's. Version 0.7 has shown no higher rate three times.

These are from `bench/versus SYSTEM:RATE --load-only --ladder FILE`, in turn on two idle machines of one kind. [The journal](rate-of-0.7.md) has every day.

| | lookups a second | passed | higher rates | a survivor's CPU, % | peak memory, MiB | catch-up, s |
|---|---|---|---|---|---|---|
| version 0.7 | 330,000 | 1 of 2 | 363,000 failed twice | 185, 191 | 580, 613 | 49 |
| version 0.6 | 300,000 | 2 of 2, and [3 of 3](where-the-time-goes.md) at a fixed rate | 330,000 passed 1 of 2; 363,000 failed | 169, 171 | 600, 624 | 48 |
| NSD 4.6 | 160,000 | 2 of 2 | 176,000 passed 1 of 2; 193,000 failed twice | 190 | 2,095 | 18, 20 |
| Knot 3.2 | 145,000 | 1 of 1 | 160,000 failed | 187 | 3,709 | 25 |

A bare UDP echo holds 650,000 on such a machine. A uniform load has not been measured at these rates.

### Costs beside their limits

These are three runs each of `bench/worst-day --seed 80443`, at 20,000 lookups a second, with three labs on separate cores of an idle machine. Every answer was right, as was every ticket of this version.

| on a gateway that survives | limit | target | measured | version 0.4 |
|---|---|---|---|---|
| CPU in the drain, % | 13 | 0.6 of version 0.4's | **56, 52, 48** | 49, 49, 45 |
| the same in seconds, since the drain is now shorter | | | 21, 19, 18 | 28, 28, 26 |
| peak memory, MiB | 150 | 450 | **510, 525, 509** | 503, 499, 491 |
| CPU for an edit, µs | 0.28 | 2 | **2.44, 2.17**, 2.00 | 3.51, 2.87, 3.20 |
| disk written for an edit, bytes | 56 to 125 | 250 | 201, 201, 202 | 616, 616, 621 |
| lookups' p99, ms | | 10 | 7.9, 7.6, 7.3 | 8.4, 7.6, 7.3 |
| misses' p99, ms | | 50 | 29, 30, 27 | 35, 38, 34 |

The target for an edit was set on a machine about a third slower. With 5% loss, memory peaked at **588, 566 and 557** MiB.
Another seed writes **270** bytes for an edit, since one more checkpoint falls within its drain. By calculation a long drain writes about 250.

| limit | how it is known |
|---|---|
| the highest rate | a bare echo on the same sockets and cores, under the day's load for 12 s |
| a lookup; an edit | bare loops that hash a name, find it in memory, and copy a reply or change it |
| a miss | such a loop, and an estimate for its share of a sync and of its index on disk |
| CPU | the sum of the kernel's time for each lookup, the fence's and the tickets' wake-ups, and the edits |
| disk | an edit as received, its history, and one snapshot for each drain |
| memory | the zones' tables |

An edit's CPU is what its threads use in the drain, less what they use after it.

### AF_XDP

The target is four times the better peer's rate [on the same veth pairs](../bench/README.md#over-veth-pairs). **It has not been shown.** No network card has been tried.
These are single runs of `bench/versus --xdp SYSTEM:RATE --threads 10 --load-only`, and no rate was raised until it failed.

| lookups a second | with [AF_XDP](../docs/guide/af-xdp.md) | a survivor's CPU, % | the peers, on sockets |
|---|---|---|---|
| `--seed 80443` | 310,000 passed | 169 | NSD failed at 135,000 |
| `--seed 52817`, on another machine and a slightly earlier build | 280,000 passed | 164 | NSD and Knot passed 110,000 |

On [an earlier build with trial settings](af-xdp.md#at-full-size), AF_XDP held 1.44 times the rate of our sockets on such pairs.

## Lookups

### Signed answers

`bench/signed --seconds 2` gives each server one core and a signed zone of 200,000 names, and two `dnsperf` processes ask with DO. The target is twice Knot's rate. The limit for any server on sockets is a bare echo.
These are thousands of answers a second, in three runs that took turns. The first two rows had idle cores, and the others a busy machine.

| on sockets, over loopback | gateway | Knot 3.2 | echo | gateway against Knot |
|---|---|---|---|---|
| a name that exists, by Zipf | 140, 135, 140 | 105, 108, 105 | 175, 150, 165 | **1.3, 1.25, 1.3** |
| a random absent name, NSEC | 106, 125, 115 | 95, 104, 93 | 162, 169, 149 | **1.1, 1.2, 1.2** |
| a random absent name, NSEC3 | 69, 100, 87 | 42, 68, 53 | 147, 146, 141 | **1.6, 1.5, 1.6** |

With `--xdp`, all three are behind veth pairs, and the gateway uses [AF_XDP](../docs/guide/af-xdp.md). Knot stays on sockets, since its own XDP mode does not start on this kernel.

| by AF_XDP | gateway | Knot 3.2 | echo | gateway against Knot |
|---|---|---|---|---|
| a name that exists, by Zipf | 186, 181, 171 | 69, 74, 69 | 112, 128, 115 | 2.7, 2.4, 2.5 |
| a random absent name, NSEC | 108, 123, 120 | 61, 56, 55 | 113, 110, 118 | **1.8**, 2.2, 2.2 |
| a random absent name, NSEC3 | 95, 100, 92 | 39, 49, 43 | 116, 116, 106 | 2.4, 2.0, 2.1 |

These gateways had been warmed up. One whose core is full from its start is [much slower](dnssec-proofs.md#a-cold-gateway) until its code is compiled.

## Misses

A miss gets its ticket once that is on the disks of a majority, so its slowest times follow the disk's. No peer issues tickets. The rows for answering ran on a busy machine.

| on each gateway | command | limit | target | measured |
|---|---|---|---|---|
| CPU to issue a ticket, with the leader dead, µs | `bench/misses --shared --scale 0.2 --seed 52 --rate 20000 --misses 4800 --seconds 15` | 5 | 20 | **39, 38** |
| the same beside 240,000 lookups a second, in an earlier build, µs | `bench/misses --scale 0.25 --seed 9311 --rate 240000 --threads 4 --misses 3000 --shared` | 5 | 25 | **51, 59, 54** |
| a miss's p99 in the worst 10 s of that, ms | the same | | 50 | 39, 42, 40 |
| CPU to answer one, with a million open, µs | `bench/answers --scale 0.1 --seed 5150 --rate 14000` | about 5 | 25 | **52, 51, 46** |
| bytes written to answer one | the same | | 400 | **785, 738, 775** |
| that CPU with ten million open, in times that with a million | `bench/answers --seed 41 --gateways 1 --rate 25000 --tickets 10000000` | 1 | 1.3 | 1.13 (54 µs) |
| those bytes, likewise | the same | 1 | 1.3 | **1.43** (1,240 bytes) |

Issuing counts the threads that carry misses, and answering the whole process. [An overload of misses](#too-many-misses) is under Failures.
The rows for ten million are single runs of a lone gateway, which writes each checkpoint twice.
In [another such run](life-of-a-miss.md#why-ten-million-tickets-took-memory), with no large zone, the gateway peaked at 485 MiB with ten million open, and each took 116 bytes of disk.

### Whole jobs

`bench/residents --seed 11` plays five weeks of pages, mail and services, and then a conjunction. The *ideal* is a gateway that learns only from its own island and those behind it, and never forgets.

| one run | ideal | measured |
|---|---|---|
| mail and service jobs that miss, and take one round trip | 100% | 100% |
| jobs that need no trip to Earth: the main island; its outposts | 97.4%; 97.0% | 97.4%; 97.0% |
| the same in a conjunction | 91.4%; 89.5% | 91.4%; 89.5% |
| bytes a day to keep 12,000 names current | 12 kB | **720 kB**, mostly [repair](upkeep.md) |
| the same at `--scale 3` | 36 kB | **1,660 kB** |

`bench/outside-names` fetched two million outside names in 16 minutes, and refreshed them in 6, with two types and a local resolver on four busy cores. The resolver's gateway peaked at 794 MiB and the asking one at 579, and local lookups had a p99 of 8 ms. [The journal](two-million-outside-names.md#the-run) has the command.

## Whole zones

These are three runs of `bench/bulk --seed 907`, with `--scale 0.1` and `--scale 1`. Each gateway is alone in its island and has just started, and a job's processes share four cores.
The signed zone has 25,000 or 250,000 delegations, of six records each. Times include the command's own start, about 0.4 s. A cell gives the median, and for the large input the range.

| job | small | Knot | large | Knot |
|---|---|---|---|---|
| `zone add` | 2.2 s | 0.22 s | 6.1 s (5.7 to 7.6) | 1.8 s |
| taking the zone by AXFR | 1.9 s | 0.15 s | 5.7 s (4.8 to 6.3) | 1.2 s |
| disk writes for either | 30 MB | none | 335 MB | none |
| its first copy to another island, beside Knot's AXFR | 2.5 s | 0.15 s | 9.0 s (8.6 to 10.0) | 1.2 s |
| disk writes for that, at the origin and at the subscriber | 20 and 41 MB | none | 283 and 445 MB | none |
| a re-signing by IXFR | 2.0 s | 0.35 s | 14.4 s (12.0 to 15.2) | 3.0 s |
| disk writes for that | 39 MB | 13 MB | 413 MB | 129 MB |
| restoring 10,000 or 100,000 small zones | 3.4 s | | 14.3 s (13.2 to 14.9) | |
| one set grows to 1,000 or 10,000 records, one update after another | 3.7 s, 5 MB | | 42 s (38 to 45), 112 MB | |
| listing one of 100,000 or a million held names | 0.4 s | | 0.4 s | |
| dropping them all | 3.9 s | | 23 s (21 to 24) | |

Knot keeps a whole zone only in memory here, while a gateway makes it durable. A lone gateway also keeps a second copy of each file.

The targets are for a signed zone of 200,000 hosts. `checks/known/run signed_zone_import_is_slow` measures the first two. Misses are bold.

| job | target, times Knot's time | three runs |
|---|---|---|
| `zone add` | 4 | **4.3**, 3.5, 3.1 |
| taking the zone by AXFR | 4 | **5.0, 5.2, 6.5** |
| its first copy to another island | 5 | **6.4, 7.9, 5.9** |

## Failures

### A gateway that comes back

These are seconds from the start of its process, with 2 million names and 20,000 lookups a second. A returning gateway first passes lookups to a peer, and later answers from its own table.
They are three runs of `bench/come-back --seed 4817 --misses 0 --away 15 15`, in turn with version 0.4. These and the next three tests shared one machine, each on cores of its own.

| | limit | target | through a peer | from its own table | version 0.4 |
|---|---|---|---|---|---|
| the island is idle | | | 0.9, 0.8, 0.8 | 1.2, 1.2, 1.2 | 1.4, 1.4, 1.3 |
| it was away for 15 s of the drain, twice a run | 0.5; 1 from its own table | 1.5; 3 | 0.9 to 1.4 | **3.1 to 3.5** | 3.5 to 5.2 |
| its disk is empty | 0.1, to copy the zones | 3 | **3.4, 4.4, 3.8** | **4.4, 5.3, 4.8** | 3.8, 5.0, 4.4 |
| all three gateways start at once | | | | 3.1, 3.2, 2.5 | 2.3, 2.5, 2.9 |

The gateways' memory peaked at **489 to 567 MiB** in those runs, against a target of 450.

### A host that asks once

With [a floating address](../docs/guide/hosts.md#floating-addresses), a failure should cost at most 0.3 s of lookups. These are two faults of each kind in one run of `stock_host_waits_at_failover`, on four cores of a busy machine.

| its holder is | killed | frozen | silent | cut from its peers |
|---|---|---|---|---|
| seconds without an answer | 0.16, 0.13 | 0.15, 0.13 | 0.06, 0.05 | 0.14, 0.13 |

With an address for each gateway and 20,000 lookups a second, a kill left 0.45% late in the worst 10 s. That is one run of `floating_addresses_stay_spread`, which has no drain.

### Gateways killed in turn

Each gateway has one core. During a drain, one after another is killed and started again, every 3 to 5 s. At most 1% of the lookups in any 10 s should be late, for five minutes, in three runs of three.

```sh
checks/record/run.py timed --faults drain,turns --rest 3,5 --seconds 300 --seed 81 --backlog 8000 --large 0 --settle 40
```

The worst 10 s of three runs had **3.6, 1.4** and 0.04% late, so the target is missed. Of their 87 windows, 84 were within the limit.
The first 10 s are not judged, since all three gateways have just started. They had 10 to 16% late.

### A stall with 12 ms between gateways

One worker gets 70,000 lookups a second from clients that ask again after 20 ms. At most 1% should be late from 2 s after a stall.
Three runs of `checks/mended/gateways/retry_storm.py` had none late, and version 0.4 had 3.4, 0.5 and 0.2%. The script needs idle cores.

### Too many misses

`bench/miss-load --seed 4817 --seconds 6 --also 0.6 3` offers new misses to a lone gateway on one core. At twice its capacity, the tickets given within 250 ms should be 80% of that capacity.

| | measured | version 0.4 |
|---|---|---|
| capacity, a second | 25,000, 24,000, 23,400 | 18,300, 14,400, 15,900 |
| on time at twice that, in % of it | 91, 101, 114 | 0, 0, 0 |
| at three times | 81, 105, 105 | 0, 0, 0 |

![Tickets on time against the misses offered](miss-load.png)

A share over 100% means that the capacity was measured too low. **The target is not met reliably:** [other runs, and another script](overload-of-misses.md#against-c1116320), missed it.

### Too many updates

`bench/update-load --seconds 8` sends updates to a lone gateway on one core of a busy machine, from its first moment. The gateway refuses those that it cannot save soon.

| offered a second | saved within 0.5 s, a second | the longest wait, s |
|---|---|---|
| 2,000 | 1,950, 1,790, 1,840 | 0.5, 0.7, 0.7 |
| 8,000 | 6,098, 5,609, 5,999 | 1.3, 1.4, 1.2 |

### Ten times the size

The target is 200,000 lookups a second with 20 million names and 30 million edits, on five gateways of four cores with one down.
This is one run of `bench/ten-times-day --seed 41 --link-rate 4e6 --load-only` on one idle machine of 32 cores. The generator kept up. Every answer was right, and tickets were not checked.

| | target | measured |
|---|---|---|
| late lookups in the worst 10 s | 1% | 0.23% |
| a killed gateway answers through a peer; from its own table | 5 s for its own table | 1.8 s; **8.8 s** |
| one with an empty disk does | 6.9 s: 5 s more than 1.5 local copies of the zones | 14 s; **22 s** |
| disk written for an edit | 250 bytes | 250 |
| peak memory | 2,200 MiB | **2,380 to 2,580** |

## Catching up

This is the time from the contact's opening until the gateways serve the last of the worst day's 3 million edits, less the light time. The link carries 2 Mbit/s.

| | command | limit | peer: its IXFR through xz, calculated | target | measured |
|---|---|---|---|---|---|
| seconds, with no loss | `bench/worst-day --seed 80443` | 39 | 148 | 50 | 46.8, 47.0, 46.9 |
| seconds, with 5% loss in bursts of 50 | `bench/worst-day --seed 80443 --loss 0.05 --burst 50`, with `--link-seed` 80443 to 80445 | 41 | | 60 | 54.8, 56.3, 54.8 |
| MB on the link, with no loss | the first | 9.1 | 37 | | 11.2 |

These runs had an idle machine. Under loss, most of the backlog is applied in the last seconds, so the time depends on free cores. With the whole lab on four crowded ones, it took **61 to 67 s**.

The bytes leave out [spare repair](../docs/design/links.md#loss), which is sent only while the link would be idle. At Mars's delay it is about 13 times the backlog.

### Link bytes

`bench/histories` sends a backlog between two lone gateways on a clean link with Mars's delay, and counts whole bundles. The target, for any backlog over 500 kB,
is no more than the same IXFR through xz, which has no framing. For a signed zone it is 1.05 times that. Each is one run. The two real histories are not in the repository.

| history | on the link, kB | against xz |
|---|---|---|
| real: 21 versions of the signed root zone | 16,857 | 1.01 |
| real: AdAway's block list | 105 | 0.65 |
| synthetic: `resigning` | 5,829 | 0.99 |
| synthetic: `keys` | 2,136 | 0.66 |
| synthetic: `small-zones` | 436 | 0.47 |
| synthetic: `hot-names` | 562 | 0.50 |
| synthetic: `block-list` | 556 | 0.53 |

Signatures do not compress, so framing takes up our lead on signed zones.

## Links

| | command | target | measured |
|---|---|---|---|
| datagrams for one miss on a clean link | `checks/known/run --mended quiet_link_cost` | 32 each way | 13 out, 17 back |
| an idle link with feeds both ways, MB a day | `IdleLinkTest`, in simulated time | 1 | 0.78; 0.96 with keepalives; no more with ten feeds |
| a link that is planned at 2 Mbit/s and carries 64 kbit/s: time, against the least possible | `RealLinkTest`, in simulated time | | 1.07 |
| seconds until a site at 2.4 kbit/s is current, after a cut of 8 s to 10 minutes | `ThinSiteTest`, in simulated time | 60 | 20 to 50 |

### Unplanned cuts

`bench/cuts` runs the production transport in simulated time, so it depends on no machine. Earth sends 13 MB through an orbiter 22 minutes away.
Both hops carry 2 Mbit/s, and lose 5% in bursts of 50. The target is 1.5 times the limit, which is the earliest time that the link allowed. These are medians of three seeds.

| trouble | limit, s | current after, s | MB, with spare repair |
|---|---|---|---|
| a cut of 6 s | 66 | 78 | 225 |
| a cut of a minute | 120 | 144 | 355 |
| a cut of 30 s, and then Earth's leader dies | 90 | 127 | 309 |

Without spare repair, as with `spare_share = 0` or through an agent, such a cut costs a round trip.

### Through ION

[One day through ION 4.2.0](agents.md#again-with-no-crc-on-the-payload) ran on a sped-up clock, with a gap of 16 hours. No packet was sent twice.

| seconds after the pass opens | limit | by UDP | by STCP |
|---|---|---|---|
| Mars is current | 1,320, the light time | 1,541 | 1,555 |
| all tickets are answered | 2,640, a round trip | 2,702 | 2,722 |

## Fleets

`bench/fleet-day` takes a headquarters of three gateways and its [sites](../docs/guide/fleet.md) through misses, a join, updates, a burst, a killed leader, cuts, and the return of every site. It checks each answer and ticket.
Links carry 2.4 kbit/s to 2 Mbit/s, with a delay of 0.35 s. The events follow each other, so a run lasts about a quarter of an hour.

This is one run of `--sites 2000 --names 20000 --burst 4000 --spread DIR --hosts ...`, on 23 shared virtual machines. Headquarters had three of four cores, and the first leader's host withheld 18% of its time.
The sites ran 110 to a machine of eight cores, except for 21 that had one to themselves. All 258,717 answers and 5,587 tickets were right. [The journal](fleet-at-size.md) has three unfinished runs, with better and worse figures.

| 2,000 real sites | target | measured |
|---|---|---|
| an update is acknowledged beside 1,714 silent sites, at p99 | 50 ms | 48 ms |
| it is then at every live site, past the light time | 1 s | 0.3 s from 9.6 kbit/s up, and **1.4 s** at 2.4 |
| an update is acknowledged with all sites live, at p99 | | 192 ms |
| it is then at every site, past the light time | | 3.4 s. Among the 21, 1.0 s from 9.6 kbit/s up, and 2.1 s at 2.4 |
| a join, on each other link | 2 kB, or none | none, except at [three sites](../docs/guide/fleet.md#what-a-site-knows) |
| the leader's writes for the burst | 3 times those for 30 sites | **39 times**: 123 MB, against 3.1 on one machine. For 20,000 edits, 588 MB |
| the idle leader | 25% of a core, 1 GiB | 23% and 584 MiB; **26%** and 695 MiB beside the silent sites |
| a miss after the leader is killed, past a round trip | 3 s | **4.9 s** from 9.6 kbit/s up, and **7.6 s** at 2.4 |
| 1,714 sites return, lacking up to 600 edits, and the last is current | 1.5 times what its link needs, which is about 13 s at 2.4 kbit/s | **3 s** at 2 Mbit/s, **9 s** at 64 kbit/s, **23 s** at 9.6 and **55 s** at 2.4 |

`--simulate` runs every site in one process, in virtual time. With 2,000 sites it takes a quarter of an hour and a heap of 14 GB.

### An idle site

`bench/idle-site --span 60 --spans 15` runs two sites beside a headquarters, as if on 512 MiB and one core. Each holds a replica and a fetched name, on an ext4 of its own. It needs root.
These are minutes 6 to 15 of one run, on four busy cores. [The journal](idle-sites.md) gives the causes.

| cost | at each site |
|---|---|
| written to the device, with the file system's journal | 808 and 845 MB a day. Version 0.6, which wrote its log once, took 675 and 704 beside it, and 545 in another run |
| wake-ups | 29 a second, and about 70 in the first minute |
| CPU | 1% of a core |

A gateway that is told it has 256 MiB peaks at 228 to 233 MiB in a `zone add` of 500,000 names. `checks/mended/memory/zone_add_outgrows_small_machine.py` measures that.

## Federations

This is one run of [a spread lab](../examples/README.md#large-labs-and-several-hosts) from `lab generate --islands 320 --speed 30 --dead 0`: 1,004 gateways and relays on 27 machines, with 1% loss and no faults.
`bench/federation/drive --rate 3` found all 383,506 answers and 616 tickets right, and every island converged.

| Earth's updates, by `bench/federation/arrivals` | target | measured |
|---|---|---|
| times the plan's earliest arrival, at p50 and p99 | 1.2 | 1.004 and 1.015 |
| arrivals over 1.2 times | none | **11** of 19,140. The worst took 6.6 times |

## The switch from version 0.4

`bench/upgrade --cores 1 --rate 5000` switched three gateways that hold 2 million names. Each had one core, shared with its converter and the load, on a machine that was busy with other work.
No answer was wrong, and no serial went back. These are seconds.

| open tickets | runs | the whole order | updates and new tickets wait | a gateway refuses lookups (target 5) |
|---|---|---|---|---|
| 400 | 2 | 17.6; 20.2 | 8.1; 10.0 | 2.4; 3.0 |
| 1.07 million (`--tickets`) | 1 | 26.4 | 15.7 | 2.8 |

Each gateway reads its whole store and converts its tickets, so the wait grows with both. For ten million open tickets, allow [25 s for the store](converter.md#the-time-at-full-size)
and [30 s for the tickets](life-of-a-miss.md#wrong-guesses), or 80 s on a very busy machine. Those are single runs on synthetic rows, and lookups waited 2.1 s in the first.
