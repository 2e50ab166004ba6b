# A thin link after a cut

## The problem

In the fleet's day, sites at 2.4 and 9.6 kbit/s were current 304 and 85 s after a cut. An edit a second fills such a link with signed messages. All that is written during a cut must go again, one message at a time, where one message would hold every edit.

## Three changes

1. **A hop is short if a round trip takes less than two full datagrams.** The limit was 2 s at any rate, so a satellite hop at 2.4 kbit/s was long, and sent blind through the whole cut.
2. **No change is written while a report is late,** which is after 3 s and two datagrams' time. Calling the neighbour silent that early would reroute, and send everything again.
3. **A report brings a lone packet's next copy forward.** Copies keep to a 200th of the link, which here is one in 200 s.

`ThinSiteTest` gives the seconds from the end of a cut until the site is current. The first change has no effect on the rows at 0.4 s. The other two were not measured apart.

| kbit/s | delay, s | cut, s | before | after |
|---|---|---|---|---|
| 2.4 | 0.4 | 8 | not run | 50 |
| 2.4 | 0.4 | 20 | 93 | 32 |
| 2.4 | 0.4 | 180 | 39 | 25 |
| 2.4 | 1.2 | 20 | 222 | 34 |
| 2.4 | 1.2 | 180 | 236 | 20 |
| 2.4 | 3 | 600 | 263 | 37 |
| 9.6 | 0.4 | 180 | 18 | 13 |
| 9.6 | 1.2 | 180 | 57 | 8 |

## What it costs

A thin hop with a round trip of up to 10 s now has no spare repair, so a loss costs that round trip. The shortest cut is now the slowest: probably no later report comes, and the lost packets wait until the neighbour counts as silent.

## What it uncovered

Seed 860400 then left an island cut off for good. A silent short hop sends only probes, and only an unanswered packet moved it on to the neighbour's next address. If that was a follower, and the leader's plan had run out, nobody ever answered.
Any short hop could have met this. Probes now go to each address in turn.
