# Upkeep in proportion to what changed

**The problem.** In [the residents' benchmark](residents.md), keeping 12,000 names current took 11.9 MB a day, where the changes are 12 kB. It grew by 8.5 MB with each unit of scale, which would be a third of the link at full size.

## Where the bytes went

Every message of one contact was logged, between Earth and Tharsis with its three outposts.

| | messages | their bytes | on the link | of that, spare repair |
|---|---|---|---|---|
| down: changes | 583 | 259 kB | 5.4 MB | 1.7 MB |
| up: reports of use | 23 | 142 kB | 4.6 MB | 4.0 MB |

The guess had been that changes cost most. Nearly half was the hourly reports of which names are in use. And the link sent each byte 20 to 33 times, as copies and repair, so that a cut costs no round trip. Two thirds of the changes' bytes were the outposts' own copies of them, which hubs now end.

## What was built

| change | by itself |
|---|---|
| A report is the name's 24-bit tag, sorted and sent as gaps. The origin's leader finds the names in the search that it makes anyway. | 16 bytes a name become 3 in `OutsideTest`, and real names are twice as long. A name that shares a tag is only refreshed sooner: about one more for each eight reported, at two million names. |
| A section refers back to the endings and records that it repeats. | A changed address takes 16 bytes in `PackedRepliesTest`, and took over 50. Most of that was the list of fetched types. |
| Over a round trip of ten minutes or more, a resolver's changes wait for the heartbeat, unless a host waits. | Twenty messages become at most four in `OutsideTest`. The benchmark's fast clock hides most of this gain. |

Together they took a day's upkeep from 9.7 MB to 3.5 MB without hubs. With hubs, on seed 11, it is 0.72 MB at scale 1 and 1.66 MB at scale 3. So it grew by 0.47 MB with each unit, where the aim is 0.24 MB, or 1% of the link at full size.

**What went wrong.** Changes that waited for the heartbeat looked like a zone that outruns its link, so the origin swept it, and sent every held name every few seconds. The test counted 13 messages for 4 commands. `SweepPace` now does not look while changes wait by choice.

## Weighed and not built

| option | why not |
|---|---|
| Compress replies with zstd. | Commands write them, and gateways with two versions of the library would differ. |
| Name a changed item by its tag. | It would save ten bytes more. But the asker may have the name only in a staged section, and a wrong guess costs a whole resend. |
| Report only names that have been seen to change. | A steady name's first change would come up to twelve hours late. |

## Less repair for what no host waits for

The messages of a contact, logged again, came to 54 kB down and 9 kB up at scale 1, and to 90 kB and 35 kB at scale 3. So they grow by 31 kB a unit, and the link multiplied that by fifteen. A small message is copied up to 19 times. Five packets together are coded, and get spare repair of some 25 times their size.

| option | verdict |
|---|---|
| A stream of its own for changes. | It does not help. All held names of a zone share one serial, so an answer waits for the earlier changes whichever stream they are on. |
| Reports of use as pulses, with no repair. | A pulse replaces the last, and a report is many. And they were only a quarter of the bytes. |
| One code over the lone messages of a round trip. | By arithmetic five times the bytes, like the next, but with a new schedule for every flow. |
| Fewer copies, until a packet follows that a host may wait for. | Chosen. |

A packet of *upkeep* is sent at once, after a second, and at about a twelfth, a third and three quarters of the round trip. So one loss costs a second, as before, and a cut costs up to 0.4 of a round trip beyond its length, where it cost up to a third. A fade of some seconds now costs such a change a few minutes. When any other packet leaves its lane, it gets the usual copies, and one at once. `UpkeepTest` has each case.

**Wrong guesses.** The first build marked changes only if the origin had caught up, and treated nothing as upkeep for a round trip after any other packet. One message in eight broke that, and upkeep hardly fell. With only the second rule left, growth was still 0.46 MB: an answer that was sent again as the contact opened gave the morning's changes 657 kB of spare repair. But only an earlier packet can hold an answer up, so the sender now compares their places in the lane. A relay cannot, and keeps the rule of the round trip.

That gave 0.62 MB at scale 1 and 1.23 MB at scale 3, on seed 52: a growth of 0.31 MB. Half of the larger figure was still spare repair. It was for a dozen packets that were sent again as the contact opened, since the lab's skip had passed the time for their reports. A real outage of the way back does the same. For so few packets on a long hop, copies cost 19 times their size, and the code 26 times and a tail. So up to 32 packets that are sent again now go as copies.

| build | seed | MB a day at scale 1 | at scale 3 | growth a unit |
|---|---|---|---|---|
| before | 11 | 0.72 | 1.66 | 0.47 |
| upkeep, but none for a round trip after an answer; with sharing | 41 | 0.68 | 1.60 | 0.46 |
| upkeep, by places in the lane | 52 | 0.62 | 1.23 | 0.31 |
| and copies for what is sent again | 63 | 0.51 | 0.81 | **0.15** |

Each figure is one run on a busy machine, and the seeds differ. The last change by itself also took an ordinary day's bytes at scale 1 from 1.26 MB to 0.57, though most of those resends come from the benchmark's skips.

**What it does not gain.** At an island whose hosts miss every few seconds, an answer follows each change, which then costs what it did. The gain is for quiet islands and quiet hours, which is also what the benchmark measures.

## Seeds that stay stale

In seeds 20101168, 20101267 and 20101442 a zone stays stale while daily caps bind. With the caps lifted on the fifth day, each converges and passes every check. In 20101300 a lossy link has a third of its planned rate, and a heartbeat is still queued at the end. None was traced further, so whether upkeep or related names add to them is not known.

## A wildcard's record crossed once for each name

In seed 20300005 at 6dca467d, a wildcard with 600 held names changed all the time, on a link of 36 kbit/s that lost a quarter of its datagrams. A miss in that zone waited 2,000 s for its seal, behind 510 kB of changes. They were the same 500 bytes over and over: a section referred back only to records of up to 96 bytes, so that it could not expand far. The limit is now on the sum, 512 KiB a section. 200 such names take 2.6 kB, and took over 100 (`PackedRepliesTest`).

## The independent check

It ran upkeep to an island of 0.6, a wildcard of 40 kB under 60 names, and sharing across restores, all on real processes, and found no fault. It made three remarks by reading, which stand. Upkeep is hastened only by a packet for the same neighbour, so a reply that takes another way can wait up to 0.4 of a round trip behind a lost change. The limit on repeats is for each section, not for a reply. And the collection that frees a fetcher's notes stops a gateway that runs the serial collector.
