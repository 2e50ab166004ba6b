# Repairing loss without a round trip

## The problem

The backlog is about 13 MB. At 2 Mbit/s the limits of 75 s and 18.5 MB leave about a third for headers and
repair together, across two hops that may each lose 5% in bursts of 50 datagrams. One unrepaired datagram
on the long hop costs 44 minutes, and the nodes learn the loss only after the transfer is over.

## Designs

**Selective repair alone** and **a sliding-window code with the same repair behind it** were both built.
Commit `5db0cd2` has both (`-Dselective=true` for `LossStudy`). Twelve seeds each, with the loss on both hops;
the method is in [earlier figures](earlier-figures.md#links).

| case | selective: median, worst (s) | most MB | coded: median, worst (s) | most MB |
|---|---|---|---|---|
| no loss | 57.3, 57.3 | 14.2 | 65.6, 65.6 | 16.9 |
| 1% random | 5,410, 8,095 | 14.4 | 65.6, 65.9 | 16.9 |
| 5% random | 8,130, 8,151 | 15.3 | 66.0, 66.2 | 16.9 |
| 10% random | 10,835, 13,530 | 16.4 | 68.4, 68.7 | 17.0 |
| 30% random | 21,597, 24,337 | 21.7 | 2,777, 2,804 | 27.9 |
| 1% in bursts | 2,742, 2,754 | 14.4 | 65.6, 66.5 | 16.9 |
| 5% in bursts | 2,755, 5,449 | 15.4 | 67.2, 68.5 | 17.0 |
| 30% in bursts | 13,511, 94,493 | 22.4 | 2,873, 8,159 | 30.8 |
| 5% in bursts, 2 kbit/s back | 3,304, 6,024 | 15.7 | 67.0, 68.5 | 17.1 |
| 5% in bursts, 40 s contacts each hour | 7,201, 10,800 | 15.4 | 3,629, 3,631 | 17.4 |
| 5% in bursts, 10 minutes' outage | 5,452, 8,145 | 26.4 | 2,765, 2,767 | 31.3 |
| 5% in bursts, both leaders killed | 2,759, 10,799 | 15.5 | 69.2, 70.6 | 17.5 |

Coding costs 8 s and 2.7 MB on a clean link, and wins everywhere else. It stays, and the switch is gone.
Its price at heavy loss is bytes: repair that is too little to decode is wasted, and everything lost goes again.

**Block codes** (Reed-Solomon) were not built. By arithmetic, a relay may add only a second or two, which
is a block of about 256 datagrams. One burst is a fifth of that, two in a block are more than the whole byte
budget, and at one burst in 1,000 datagrams some block of the forty is likely to have two. A sliding window
of 4,096 pools the repair over 24 s, and yet delays only the parcels that were lost, as the rest are
forwarded at once.

**A library.** `org.apache.ozone:hdds-erasurecode` is a block code for a storage system and depends on that
system's `hdds-common`. We found no sliding-window code on Maven Central. Ours is over GF(2): a repair is a
plain exclusive-or loop with no tables. It needs about two more repairs than losses, which is nothing in a
window of thousands. Encoder and decoder are about 250 lines.

## A lone request

Copies spread in time are not enough when a burst is counted in datagrams: on an idle link the next 50 are
lost whenever they are sent. So a request is followed by at least 192 spare repairs, which are as short as the
parcels they cover, under an allowance that keeps idle traffic near 0.2%. One 60-byte request on a link
with 5% loss, 2,000 seeds each; the delay is beyond the light time and includes a 0.1 s poll:

| link | 99th percentile | worst | round trips |
|---|---|---|---|
| 2 Mbit/s, random | 0.13 s | 0.13 s | 0 |
| 2 Mbit/s, bursts of 50 | 0.33 s | 0.37 s | 0 |
| 64 kbit/s, bursts of 50 | 3.0 s | 8.1 s | 0 |

At first every parcel got that tail. In the idle demo a lone heartbeat then took about 97 datagrams a hop, even
between Earth and Luna. The tail now follows what a loss would cost: two repairs for acknowledgements, and for other
parcels one for each 2 s of the hop's round trip.

## The wrong guess: four reports are enough

Reports are cumulative, so at first they went every 2 s on a long hop, with four repeats of the last. Catch-up
was on time, but bytes were not. A burst on the *return* link took 50 reports, which was 100 s of them or all
that were left, and the sender timed out on megabytes that had arrived. Reports now go every 25 to 200 ms while
there is news, and news of many parcels is repeated up to 160 times. They cost about 0.1 MB.

| most MB, bursts of 50 | before (24 seeds, one direction) | after (40 seeds, both) |
|---|---|---|
| 5% | 18.6 | 17.2 |
| 5%, failovers | 22.7 | 17.5 |
| 5%, 2 kbit/s back | 25.1 | 17.1 |
| 5%, short contacts | 24.5 | 17.5 |
| 30% | 79.6 | 31.8 |

## Left open

Above about 10% the first transfer of a node's life cost a round trip, until [the idle link was filled with repair](spare-repair.md). The loss seen is kept only in the
leader's memory, so a new leader assumes 5% again.
