# Every second of catch-up

## The problem

The worst day's backlog took 56.3 s on a clean link, and 69.9 s with 5% loss in bursts of 50. The targets are 50 and 60, and the limits 39 and 41. At 2 Mbit/s, a second is 250 kB.
The rows are by arithmetic from the counted bytes.

| seconds, at no loss | before | now |
|---|---|---|
| the edits' entropy, 9.1 MB | 36.4 | 36.4 |
| what [the coder](coding-across-segments.md) adds | 13.7 | 7.3 |
| segments' signatures and envelopes | 0.2 | 0.2 |
| framing: 141 bytes with 1,302, and now 136 with 1,307 | 5.4 | 4.6 |
| the link is idle: the relay's hop, gathering the last packets for up to 0.3 s, and applying the last segment | 0.6 | 0.6 |
| all, for seed 41 | 56.3 | 49.1 |

The link does not idle at the start, since messages are written 4 s ahead of a contact. Nor does it wait for the encoder, which is 20 times faster than the link. So we left those alone.

Loss added 13 s. Repair took 3.3 s for what was lost, and about as much again for the code's excess and the relay's hop. Then the whole backlog was applied, which takes 6 s.

## On real processes

`bench/worst-day --seed 6217 --rate 2000 --load-only`, a seed that had no part in the work. The build before is the same tree with these changes reverted. The builds ran in turn, with the whole lab on four cores of a crowded machine.
The load generator fell behind in all runs but one, so they show nothing about lookups. No answer was wrong.

| | before | now |
|---|---|---|
| MB on Earth's link | 13.48 | 11.75 |
| seconds, at no loss | 56.8, 56.6 | 49.8, 49.4 |
| an edit there, µs | 1.59, 1.68 | 1.99, 1.64 |
| disk for an edit there, bytes | 195, 197 | 196, 198 |
| peak MiB there | 488, 487 | 571, 507 |
| seconds, at 5% in bursts of 50 | 79.6, 73.4 | 61.4, 63.3, 64.8 |

In the slowest lossy run the link was done after 55 s, and the state threads then waited for a core 45% of the time. That run also missed the lookups' p99. [An idle machine](last-seconds.md) later took 57.3 s.

Three more runs gave no time. One of each build broke off when the machine's load passed 200; in both, an island's log stood still. The third stalled at 94% under loss, which was the benchmark's fault.
It skipped the clock 4 s after Earth's last packet, and so ended the repair, which now needs 5 s to reach the backlog's end. It waits 15 s more now.

`ApplyBenchmark` times the state thread's work alone, from a cold JVM, on 1.5 million edits of seed 777. In five runs each, in turn, it took 2.40 to 2.71 s of CPU before and 2.71 to 3.16 now.
The median segment went from 9.6 to 10.8 ms, which is about 0.2 µs an edit, and over twice what decoding alone had shown. The edits also come 14% faster.
By arithmetic those two take 3% of a core from lookups during the drain. The highest rate was not measured.

## Repair from the start

[Spare repair](spare-repair.md) covered the whole span, so nothing after the first loss could be applied until nearly all was repaired. Now the first repairs cover only the oldest packets, and each reaches a *stride* further.
The front moves about as fast as a gateway applies.

The method is that of `LossStudy`: 13 MB through an orbiter in simulated time, with loss on both hops, and 2 µs to apply an edit. Each cell is the mean of eight seeds: seconds until all had arrived, and until it was applied. A clean link takes 57.3 s.

| stride | 1% in bursts of 50 | 5% in bursts | 5% at random | 10% in bursts | 5% in bursts, and a cut of 6 s |
|---|---|---|---|---|---|
| the whole span | 59.0, 63.1 | 63.9, 69.0 | 63.0, 68.5 | 70.7, 76.1 | 74.6, 79.3 |
| 8 | 61.7, 64.6 | 65.2, 66.6 | 65.0, 65.7 | 70.8, 75.1 | 76.1, 79.1 |
| **10** | 61.1, 64.2 | 64.0, 66.7 | 63.8, 65.9 | 71.3, 76.1 | 75.5, 78.9 |
| 12 | 60.6, 63.8 | 63.7, 67.1 | 63.0, 65.9 | 71.4, 76.5 | 75.5, 79.4 |

It gains 2.3 to 2.6 s at 5%, and loses 1.1 s at 1%, where the first loss often comes late. At 5%, Earth sends about twice what was lost before Mars has it all. The sender cannot know the loss for 44 minutes, so it cannot send just enough.
Spare repair then goes on as before, to about 13 times the backlog.

Repair among the data would remove the wait for applying, but costs a clean link as much as it saves a lossy one.

`bench/cuts` kept its results: with 12 seeds each of six cases, both builds met the target in all 72, and the medians differ by at most 2 s.
At first a new leader began from the start again, and missed the target in 1 run of 12. It now covers the whole span.

## Framing

| cut | gain | |
|---|---|---|
| the payload's CRC | 5 bytes, 0.4% | Built. The tag covers the payload. A wrong tag under keys that we know now counts as damage, so it raises no alarm about keys. |
| filling datagrams to 1,452 bytes | 0.1 to 0.3% | Not built. Today's just fit an MTU of 1,450, as in VXLAN, where larger ones would be halved at a cost of 6%. |
| a 4-byte mark for the two epochs | 0.6% | Not built. A restored island could no longer tell from a fragment whether it was meant for an earlier or a later life. |
| a seal of 12 bytes | 0.3% | Not built. It weakens every seal. |
| one seal for a message | about 2.5% | Not built. An island would have to store fragments that it cannot yet authenticate. |

So framing is hardly cut. Of its 136 bytes, 76 are IP, UDP and the smallest bundle that has a clock and a lifetime, and 32 are the tag and the seal with their keys' ids.

### At 2.4 kbit/s

There the headers mattered less than the small datagrams. Each fragment drew an acknowledgement from end to end, a copy of that, and a report on it. Now an island on a leaf's link acknowledges a feed's message when it is whole, or each minute.
These are single runs in simulated time, with 0.7 s of delay and with IP and UDP headers.

| message | | seconds | kB there | kB back |
|---|---|---|---|---|
| 10 kB | before | 39.9 | 12.9 | 3.3 |
| | now | 38.0 | 12.2 | 1.5 |
| 100 kB | before | 393 | 119.0 | 31.1 |
| | an acknowledgement each 12 s, on any way | 376 | 113.4 | 17.2 |
| | now | 368 | 111.1 | 10.4 |

The pause of 12 s was meant to be safe on any way, being under half of the source's margin. Behind a relay, with 23% loss on a thin last hop, the source then sent a fifth of its fragments twice in all ten seeds. Before, it sent 0 to 20% twice, and 6% on average.
The source has no other sign of progress there. On a leaf's link it has the reports.

The larger fragments also shifted a test's timing, and showed a fault in routing. Ten minutes after a backlog, a lone packet could still take the wider and slower way. The presumed load now lapses after a minute's pause.

## On an idle machine

7845424e and 54fd3708 ran the full day in turn, at 20,000 lookups a second on the fresh seed 9341. The later build also has the cheaper tickets, the drafts and the changes for whole zones, so this is not the coder alone.
All six days passed, with every ticket right and the generator keeping up.

| | before | after |
|---|---|---|
| catch-up, s | 55.6, 55.8, 55.8 | 48.5, 48.9, 48.4 |
| Earth's link, MB | 13.40 | 11.63 |
| a survivor's CPU, % | 46.6, 52.6, 41.5 | 58.1, 53.4, 46.6 |
| an edit, µs | (0.45), 1.95, 1.72 | 2.48, 2.13, 1.98 |
| disk for an edit, bytes | 211, 208, 210 | 203, 202, 204 |
| peak MiB | 496, 497, 493 | 508, 507, 511 |
| seconds that the host withheld | 35, 45, 7 | 63, 28, 0 |

The 0.45 is no cost: that figure subtracts the CPU after the drain, and that run was busy then. The drain's CPU seconds are about equal, as it is shorter.
But an edit now costs 9 to 15% more, and misses its 2 µs in two runs of three. We kept the coder for its seven seconds. What it costs the highest rate has not been measured.
