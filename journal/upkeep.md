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

Together they took a day's upkeep from 9.7 MB to 3.5 MB without hubs. With hubs, on seed 11, it is 0.72 MB at scale 1 and 1.66 MB at scale 3. So it grows by 0.47 MB with each unit. **That misses the aim** of 0.24 MB, which is 1% of the link at full size.

**What went wrong.** Changes that waited for the heartbeat looked like a zone that outruns its link, so the origin swept it, and sent every held name every few seconds. The test counted 13 messages for 4 commands. `SweepPace` now does not look while changes wait by choice.

## Weighed and not built

| option | why not |
|---|---|
| Compress replies with zstd. | Commands write them, and gateways with two versions of the library would differ. |
| Name a changed item by its tag. | It would save ten bytes more. But the asker may have the name only in a staged section, and a wrong guess costs a whole resend. |
| Report only names that have been seen to change. | A steady name's first change would come up to twelve hours late. |
| Less repair for what no host waits for. | This is the factor of twenty that is left. But changes share an ordered stream with answers, so a lost change holds up the next answer, and a cut would cost it a round trip. Upkeep would need a stream of its own, with seals that span both. |

## Seeds that stay stale

In seeds 20101168, 20101267 and 20101442 a zone stays stale while daily caps bind. With the caps lifted on the fifth day, each converges and passes every check. In 20101300 a lossy link has a third of its planned rate, and a heartbeat is still queued at the end. None was traced further, so whether upkeep or related names add to them is not known.

## A wildcard's record crossed once for each name

In seed 20300005 at 6dca467d, a wildcard with 600 held names changed all the time, on a link of 36 kbit/s that lost a quarter of its datagrams. A miss in that zone waited 2,000 s for its seal, behind 510 kB of changes. They were the same 500 bytes over and over: a section referred back only to records of up to 96 bytes, so that it could not expand far. The limit is now on the sum, 512 KiB a section. 200 such names take 2.6 kB, and took over 100 (`PackedRepliesTest`).
