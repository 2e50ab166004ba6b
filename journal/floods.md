# Floods of misses

## The problem

`bench/floods` showed 400,000 misses a second taking other hosts' misses to 400 ms, or to no ticket, and held names to
a p99 of 80 ms. We blamed the cost of refusing a miss: its allocations and its three threads. That was wrong. A refused
miss already stayed on the worker. The harm came from the misses that were *admitted*. An address could have 2,048
waiting on each node, in one queue with everyone's, and kept the state loop full for as long as it liked. And a
repeated question cost a log entry, like a new one.

## What was built, in order

Other hosts' misses, as p50 and p99 in ms, beside each flood. One line is one run, on cores shared with other work.

| build | one miss from every host | new misses from one host | the same at 75,000/s |
|---|---|---|---|
| before (`b3695c5`) | 451, no ticket | 125, 205 | 104, 201 |
| thinning, turns and repeats (`cded87e`, run at `4f22a13`) | 5.1, 319 | 7.4, 34 | 51, 102 |
| | 3.5, 336 | 7.0, 24 | 38, 82 |
| 256 in the log for an address; repeats leave the queue (`57e0cc6`) | 2.2, 14 | 6.9, 18 | 23, 53 |
| | 9.7, 32 | 14, 35 | 26, 58 |

**Turns** alone are not enough. They order a node's queue, but two full commands from each of three nodes still stood in
the log ahead of a light host, and the state loop stayed busy on cores that lookups need.

**Thinning** goes by the rate that an address *offers*. The obvious rule, to punish an address whose queue overflows,
was rejected: a site's resolver overflows in every election, and its own refusals would then keep it punished. The limit
has to be above 20,000 a second, the target for one resolver, so a host just under it still fills the state loop. That is
the last column. The counts are by exact address: the old shared buckets made one host in 4,093 pay for a flood.

**Repeats** are remembered only from the second asking, so junk names cost no memory. Every node notes them as it applies
the log, and the entry that answers a ticket removes it. A cache in the DNS server with a short life was not built: at
1 s, 30,000 hosts on three nodes would have needed 90,000 renewals a second, and it could not know of an answer.
The 320 ms of the second line was the onset: 49,000 queued copies of 7,500 questions went through the log after their
tickets were known.

## Junk outlasts the flood

With the link open junk is answered, so the limit on an address's pending tickets never binds, and its names stay for 45
days. Even thinned, one host could fill the island's 30 million in hours, and no host would get a new name. The last
tenth is now kept for addresses that have had few tickets (`4f22a13`). The count follows the address, as secrets are free.
A fixed share for each address was rejected, because one resolver may rightly own nearly all names. That resolver is now
refused at nine tenths.

## A mistake in the benchmark

Its cases shared a seed, so from the second on the "new" misses were repeats. The cache then made them look ten times
faster (p50 0.3 ms). Each case now has its own seed (`c273467`).
