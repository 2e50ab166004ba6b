# Repair behind the data

## The problem

The worst day's backlog took 68 s and 17.1 MB on a link that lost nothing. With each 100 packets went 15 repairs, for a loss of 5% that every contact assumes until its first report, 44 minutes later.
The orbiter's hop to Mars has the same rate and added its own repairs, so both had to change.

## The rules

**A long hop** sends the backlog bare. [Spare repair](spare-repair.md) already followed it on the idle link, and makes good any loss. The repair that the packets would have had is kept as a debt, which spare repair pays.
The backlog pauses for that debt only after 90 s or half of the span, or when its contact is about to end. Requests and replies keep their own code, in another session, so a backlog's losses never stand in their way.

**A short hop** needs no code for a backlog. A report that shows a gap has the packet sent again at once. The tail of repair stays, since nothing follows the last packets to show their gap.

## What each gained

The method is `LossStudy`: 13 MB through an orbiter in simulated time, with the loss on both hops, four seeds. It leaves out the applying. Seconds are the median and the worst.
The first row is from [the earlier study](loss-repair.md).

| | no loss | MB | 5% in bursts of 50 | 5% at random |
|---|---|---|---|---|
| repair among the data | 65.6 | 16.9 | 67.2, 68.5 | 66.0, 66.2 |
| behind it, stripes of 256 | 57.3 | 14.1 | 65.3, 65.6 | 66.6, 67.2 |
| **behind it, stripes of 1,024** | 57.3 | 14.1 | 63.1, 63.5 | 63.0, 63.5 |
| that, with [the finding of rates](real-rate.md) | 57.3 | 14.1 | 63.8, 64.4 | not run |

A stripe needs a few more repairs than it has losses, and the slowest of 64 stripes decides. With 16 that excess is a quarter. Each repair then costs four times the work, and the study took twice the CPU.

On real processes, `bench/worst-day --seed 41` ran at 2,000 lookups a second, once for each row, on a crowded machine. Both rows have [the new coder](modelled-columns.md). The bytes did not vary between runs.

| | Earth's link, MB | no loss | 5% in bursts of 50 |
|---|---|---|---|
| segments of 320 kB, one core a node | 13.99 | 58.7 | 76.6 |
| segments of 640 kB | 13.66 | 57.5, on one core | 69.9, on two |

The targets were 50 and 60 s, and the limits are 39 and 41. The payload is now 12.5 MB, which alone takes 50 s.

## What it costs

Under loss, nothing behind the first lost packet can be applied until the repair has come. The whole backlog is then applied at once, as fast as the gateways can. An earlier build took 71.5 s there, so on one core this is a step back.
Spare repair is as much as before, about 13 times the backlog at Mars. A `spare_share` under 0.5 brings the old way back.

Not built: choosing by the loss that earlier contacts showed. It would suit a link that always loses, and do nothing for the first contact of a leader.

## The framing was not cut

[Later work](catch-up-bytes.md#framing) took out the CRC and most acknowledgements.

A full datagram has 141 bytes beside its 1,302 of payload, or 158 with the largest numbers: 28 of IP and UDP, 53 of the bundle, 9 of the frame, 12 of its tag, 4 of the packet, 20 of the seal and 15 of the stream. By arithmetic:

| cut | gain | why not |
|---|---|---|
| the two epochs | 0.8% | A restored island learns from any one fragment that it was meant for an earlier life. |
| the keys' ids, twice | 0.6% | They tell a retired key from an unknown one, and choose the key of the answer. |
| the payload's CRC | 0.3% | Damage would then raise the alarm for wrong keys. |
| datagrams of exactly 1,452 bytes | 0.3% | Large node numbers would overflow them. |
| one seal for 16 kB, cut up by each hop | 3% | Custody, multicast and the codes all count in datagrams. |

Together they are worth about 2.5 s. At 2.4 kbit/s, 10 kB of random text took 14.7 kB one way and 4.4 kB of reports and acknowledgements the other, in 45 s. There the count of small datagrams matters more than their headers.

## Wrong guesses

- The wait for a report allowed for repair that comes at once. So packets that the repair had restored a minute later were sent again, 21 in one test. The wait now grows by the deferral, while later packets are still being reported.
- The pause first came after a third of the span, or 14 MB. The benchmarks took it for the end of the root zone's backlog, since they leave out spare repair. They now wait longer. A pause is counted as spare repair, though the link was not idle.
- We took the stall of a link that is thinner than planned for a matter of rate. Sending gaps again at once ended it alone, though not the flood.
