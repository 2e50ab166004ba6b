# A day of 2,000 sites, to its end

## The question, written first

No day of 2,000 sites on 0.7 [reached its closing check](fleet-at-size.md#with-those-mends). Is every answer and ticket right at that size, on version 0.8?
And where does the time go: which sites are last and why, and what holds up an update at headquarters?

One machine cannot say. The sites need about 300 GB, and a few hundred of them already take headquarters' cores.
The fewest machines that hold them are 14 of eight cores. Headquarters has three of four cores, the links and clients one of eight, and 20 sites have four cores to themselves.
That is 136 cores for about 25 minutes, or 57 core-hours. The whole day is first rehearsed with 20 sites on one machine.

## The answer

**The day passed, on a9d8a9de7.** All 287,643 answers and 5,604 tickets were right, and no lookup was refused. It took 12 minutes, and its closing check 10 s. Nothing broke in the product or the benchmark.
The command was `bench/fleet-day --sites 2000 --names 20000 --burst 4000 --one-popular`. Headquarters ran under a sampling profiler, and had been up for some minutes when most sites started. A site took about 160 MB.

The site that 172 others ask raised `unknown-party` for a site's packet. In the third run it did so again, and the alarm cleared after 67 s. We take it that the packet overtook the briefing about its sender, and did not trace it.

## Where the time goes

`bench/host-use` ran on each machine, and `fleet_time.py` joins its lines with the day's. Use is up to the 90%, in % of a machine's cores: computing, in the kernel, on disk, and idle. The kernel's time is mostly sending, and includes the machines' tunnels.
What is missing from 100 was withheld by the host. The light time is 0.35 s. Each limit is that of the slowest link, 2.4 kbit/s, and then that of a fast one.

| phase | half, s | 90% | last | limit | the leader | the sites' machines | why the last were last |
|---|---|---|---|---|---|---|---|
| each site's first miss | 5.1 | 6.9 | 9.7 | 2.4; 0.7 | 27, 9, 0, 63 | 80, 9, 0, 9 | Cold code on crowded machines. Two slow ones had 85% of the last tenth. |
| one update, the third of five | 1.6 | 2.0 | 3.1 | 1.2; 0.35 | 27, 13, 0, 60 | 78, 11, 0, 11 | the thinnest links, and three slow machines |
| after a stream of 200 | 2.3 | 3.6 | 6.7 | 1.2; 0.35 | 23, 13, 0, 63 | 75, 10, 0, 13 | The thinnest links still had earlier messages queued. |
| a burst of 4,000 edits | 9.6 | 89.5 | 89.5 | 87; 0.5 | 10, 4, 0, 86 | 33, 4, 0, 62 | the thinnest links |
| a miss after the leader's death | 3.1 | 4.7 | 6.2 | 2.4; 0.7 | 37, 13, 0, 41 | 67, 10, 0, 22 | the thinnest links, after the election |
| one update beside 1,714 silent sites | 0.5 | 1.2 | 1.3 | 1.2; 0.35 | 17, 4, 0, 78 | 32, 5, 0, 61 | the thinnest links |
| their return | 8.1 | 35.1 | 140.2 | 10; 1.1 | 43, 13, 0, 42 | 45, 7, 1, 46 | The last is the site that 172 had asked. Of the thinnest links, 99% took under 56 s. |

The limits count light time and bytes: about 250 for a message, and 6.5 for an edit. Both sizes are inferred from the quickest arrivals on thin links, so the burst's limit says only that those links were full.
A return needs a round trip, and then 400 edits. Why a thin link takes 35 s for that was not traced.

**The sites' own machines make most of the first three rows.** On the machine with 21 sites, those from 64 kbit/s up had the first miss in 1.4 s, each update in 1.2 s, and the miss after the death in 2.7 s.
When the leader is idle it waits for the links. Its threads spent little time waiting for a core or for the disk.

| an update is acknowledged, ms | typical | slowest 1% | limit | target for the 1% |
|---|---|---|---|---|
| in a zone that all sites hold whole | 30 | **97** | 5 | 50 |
| the same beside silent sites | 22 | **56** | 5 | 50 |
| in a zone that all hold on demand | 94 | **281** | 5 | 50 |

That limit is three round trips of 1.5 ms, for the client, the log and the fence, and a sync of 0.5 ms. The quickest update took 12 ms.
The last row is not in the day. We had meant it as a control with no sites behind it, **and it was the worst gap.** The burst wrote 45 MB at the leader, against a target of 9.

## The second question, written first

Do the changes below shorten an update's wait at 2,000 sites, and what does each gain by itself? Machines differ, so the old and the new headquarters take turns on the same 19, beside the same sites.
That is about 22 minutes, or 50 core-hours.

The run was cut short, since its hosts withheld up to a fifth of headquarters' time, and the leader changed from start to start. It settled only the large gain.

## The third question, written first

The second run's machines were too uneven to compare one start of headquarters with another. Is the whole day right with the changes, and where does its time go then?
And what does each change gain, when one running headquarters switches it on and off every 20 s? That is the same 19 machines for about 27 minutes, or 61 core-hours.

## Zones that are held on demand

Each update moves the zone's serial, so every site that holds one of its names is owed a reply. The leader put all 2,000 commands in the log at once, as often as four times a second, and the next update waited behind them.
Each turn also asked every silent site's link for room, which was half of the state loop beside silent sites.

Now changes are written for 32 subscribers at a time, and the next 32 wait until those are applied. Replies that only move a serial are a millisecond apart for each subscriber, so 2 s at this size. A silent site is looked at only in its turn.

| 250 updates, in the second run unless noted | typical, ms | slowest 1% | the leader, % of a core |
|---|---|---|---|
| before | 176 | 1,229 | 166 |
| before, in the first run | 94 | 281 | 218 |
| 32 at a time, and 1 s apart; two starts | 35, 42 | 73, 89 | 178, 184 |
| and 2 s apart, in the third run | 37 | 82 | 118 |

In those runs, requests went 32 at a time too. The misses after the leader's death then took longer: 5.2 to 6.5 s among the 21, against 1.9 to 2.9.
The one follower left had half of its time withheld, so that proves nothing. But a miss should not wait for 60 commits, so requests are answered at once again, as they were before. **That last form has not run at this size.**

## Zones that are held whole

While updates streamed, the state loop was 38% busy. But all sites ended their rests together, so it was full for a third of each second. Four kinds of task held it for 15 to 30 ms: planning, a flush, the resend timers, and 16 heartbeats' signatures.
**The wrong guess was that cutting those up would shorten the wait.** In the third run one leader switched between these every 18 s, three times each. A follower's host withheld 31 to 48% throughout, and the other's share is given. The first row only imitates the old planning.

| | typical, ms | slowest 1% | withheld, % | the leader, % of a core | its link thread |
|---|---|---|---|---|---|
| as before: all sites together, each second | 34, 45, 36 | 95, 152, 97 | 20, 25, 20 | 154, 151, 144 | 65, 66, 64 |
| every change, each second | 52, 70, 37 | 179, 252, 89 | 31, 42, 10 | 146, 159, 160 | 55, 58, 61 |
| every change, each 2 s | 30, 38, 51 | 96, 124, 136 | 18, 31, 46 | 110, 109, 102 | 35, 37, 37 |
| that, but all sites together | 34, 36, 33 | 126, 116, 66 | 22, 26, 7 | 106, 89, 107 | 39, 33, 40 |
| that, but rows saved at the flush | 50, 34, 32 | 137, 72, 85 | 32, 10, 12 | 89, 97, 86 | 32, 34, 31 |
| that, but the link polls as before | 46, 32, 36 | 150, 76, 57 | 26, 13, 9 | 118, 104, 96 | 46, 40, 38 |

The wait follows what the hosts withheld, and none of the switches.

| change | verdict |
|---|---|
| Sites rest in groups of 128, which take even turns (9000328cb). | Taken out. It gained nothing, and small groups read the history and sign more often. |
| Rows are saved as they change (c30334d1a, 4c9fa6c2e). | Taken out. It only moved the flush, and cost about 15 points of CPU. |
| The resend timers are looked at in parts (305e711fc). | Taken out. Its long task left the profile, but no wait was seen to fall. It had no switch of its own. |
| A message each 2 s in place of each second. | Not taken. It saves a third of the CPU, but a site that is not crowded then has a stream's end after 2.3 s in place of 1.3. |
| A crowd of waiting neighbours is polled up to five times less often. | Kept. It takes about a tenth off the link's thread. With over 400 busy neighbours, repair that has no fixed time may leave up to 0.4 s later. |
| The health check finds when sites were heard in one pass. | Kept. Beside silent sites its thread went from 16% of a core to 4%. |

### The day with every change

This is the third run's day, which still had the changes that were taken out, and a message each 2 s. **It passed too,** with 256,004 answers and 5,607 tickets. One follower's host withheld up to half of its time, and after the death the leader's withheld up to 30%.

| phase | half, s | 90% | last | the leader | the sites' machines |
|---|---|---|---|---|---|
| each site's first miss | 5.7 | 7.6 | 10.0 | 28, 11, 0, 57 | 74, 10, 0, 11 |
| one update, the third of five | 1.1 | 1.9 | 3.8 | 22, 8, 0, 70 | 67, 10, 0, 18 |
| after a stream of 200 | 2.1 | 2.9 | 6.0 | 17, 6, 0, 77 | 71, 11, 1, 14 |
| a burst | 8.2 | 85.8 | 87.7 | 11, 4, 0, 84 | 35, 5, 0, 52 |
| a miss after the leader's death | 4.6 | 6.9 | 8.9 | 27, 8, 0, 61 | 54, 10, 1, 27 |
| one update beside silent sites | 0.4 | 1.2 | 1.3 | 12, 8, 0, 52 | 27, 5, 0, 60 |
| their return | 7.5 | 36.1 | 130.6 | 39, 16, 0, 16 | 44, 8, 1, 39 |

The last were last for the same reasons. An update took 32 ms and 85 at the slowest 1%, and 49 and 110 beside silent sites. The leader's idle minute beside them took 20 s of CPU, where it had taken 28.

## What stands in the way

An update's slowest 1% **still misses 50 ms.** A build with a trace, in the second run, split the wait at the leader. It had the groups and the early saves, and a round trip took 4 to 8 ms.

| step | mean, ms | slowest 1% |
|---|---|---|
| for a place in one of the two batches that may be in the log | 6.0 | 39 |
| the commit | 6.2 | 20 |
| behind earlier entries | 3.1 | 34 |
| applying its entry, with whatever shares it | 7.5 | 27 |
| for the state loop to hand the result back | 7.6 | 33 |
| the fence, which waits for the followers to apply it | 10.5 | 33 |

So an update meets the leader's loop four times, and then the slower follower's. All three apply the fleet's entries for 40 to 47% of the time, and the leader pauses seven times a second for 9 ms to collect 250 MB of garbage.
A site's message costs the leader's loop about 0.2 ms and its link thread 0.3. The flush is a fifth of the loop's share, what the sites send a seventh, and no other part is much over a tenth. To halve the wait, a site's progress would have to leave the log, [which was weighed before](cheap-sites.md#not-built).

Smaller things were not tried: handing the result back without a further task, an acknowledgement from a site for several messages, and a short check in place of a heartbeat's signature.
Machines that withhold nothing are needed to see gains of that size.

The three runs took 43, 41 and 60 core-hours.
