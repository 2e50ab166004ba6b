# A fleet of 2,000 real sites

## The question

Does a headquarters of three gateways with four cores each meet its targets with 2,000 live sites? One machine cannot say. The sites need about 300 GB, and with a few hundred of them
they take the cores from headquarters. The simulation has all the sites, but work takes no time in it, and it has no disks or sockets.

## The runs

Headquarters had three virtual machines of four cores. The sites ran as if on 512 MiB and one core, 110 to a machine of eight cores, where each took about 150 MB. One more machine had the links and the clients.
From the second run on, one machine had only 21 sites. Sites that share cores all apply an update at the same moment, so only those 21 show what headquarters causes.

| | 1 | 2 (`e4379b10`) | 3 (`877ef8dd`) | 4 (`877ef8dd`) |
|---|---|---|---|---|
| how it ended | stopped in the return | a sites' machine was lost in the burst | the clients' machine was lost after the kill | **whole** |
| idle leader, % of a core | 29 | 18 | 25 | 23 |
| it writes in an idle minute, MB | 94 | 35 | 30 | 36 |
| and for 205 updates, MB | 1,230 | 372 | 524 | 450 |
| an update is acknowledged, ms at p50 and p99 | 97, 279 | 35, 103 | 191, 641 | 65, 192 |
| the last fast site has it, s | 3.7 | 3.7 | 3.9 | 3.4 |
| the same among the 21 | | 1.2 | 3.6 | 1.3 |
| a burst's edits | 20,000 | | 20,000 | 4,000 |
| written for it, MB | 1,458 | | 588 | 123 |
| the last site at 2 Mbit/s has it, s | 19 | | 62 | 7 |
| the last miss from 9.6 kbit/s up after the kill, s | 2.7 | | | 5.6 |
| acknowledged beside 1,714 silent sites, ms | 50, 93 | | | 23, 48 |

The machines were shared. In the third run the leader's lost 58% of its time to its host, in the ten seconds that were sampled. The fourth's had lost 18% of the time that it wanted since it started.
So the differences between runs 2 to 4 say little. The first run also timed a TLS handshake with each update. No change below was timed by itself, and the slower misses after the fourth run's kill were not traced.

## What the first run showed

| found | mend |
|---|---|
| Of the leader's 1.9 GB of writes, 1.3 were effects. Every flush wrote the feeds' settings, with all 2,000 deeds. | Deeds have rows of their own, written when they change. |
| Each commit of a message to 64 sites asked all 2,000 for room. | It asks those 64. A site with no room is passed over for four turns. |
| A stream of updates made a message to every site four times a second, and left the state loop no rest. | The pause grows with the sites, to a second at 2,000. In the simulation that makes the end of a burst 0.8 s later. |
| Each site's acknowledgement or heartbeat took a log entry. | A gateway with over 16 neighbours gathers what no host waits for, for up to 0.5 s. Sites beat in groups. |
| All that hold names on demand were visited ten times a second. | Those with nothing to do take turns. |

A script that compares 12 sites with 72 counted 166 idle entries a minute at 72 before, and 25 after. It ran on 4 cores before and on 12 after, so the gain is overstated. A burst's writes grew 7.3 times with the sites before, and 2.8 and 3.0 times after.
**The wrong guess** was that heartbeats in groups would do by themselves: on four cores the groups spread out, and there were 207 entries.

**Not mended.** The first run had 172 sites ask one site at 2.4 kbit/s for a name. Their requests and repeats outrank its feed, and ten minutes after its return it still had none of its backlog. All other sites were current.
The day now has each ask another site, and `--one-popular` gives the old case. The cure is for headquarters to answer from its whole replica.

A burst's writes are 39 times those for 30 sites, and the target is three. Its body is stored once, but each site's flights, custody and stream rows are logged, and written again at each flush.
Checking the sites' signed heartbeats is about a quarter of the idle state loop.

## What still grows

The script that compares 12 sites with 72 ran twice more at `b136d5c9`, on a busy machine. **It failed both times, on different rows.** Its other eight ratios held in both.

| 72 sites against 12 | limit | on 6 cores | on 12 cores |
|---|---|---|---|
| a site's wait for an update | 1.5 | **2.91** (1,264 ms against 434) | 1.46 (638 against 438) |
| idle log entries | 3 | **3.26** (88 against 27) | 0.42 (14 against 33) |
| a burst's writes | 3 | 1.91 (9.4 MB against 4.9) | **3.09** (14.7 against 4.7) |

The first two seem to measure how short the 72 sites are of CPU. The third is ours. The guess is that a starved leader gathers more into each entry, and so writes less.

In the simulation, a burst of 4,000 edits left 0.92 MB of effects at the leader with 30 sites, and 1.89 MB with 120: 11 kB a site. Through zstd at level 1 they are 0.21 and 0.29 MB, so each flush mostly repeats itself.
The real leader wrote 61 kB a site, so compressing effects would take a sixth off the 39 times, and cost CPU in every drain. It was not built. The rest was not broken down.
Three times would need a site's progress through a shared message to stay out of the log.

A join under headquarters' own suffix sends each keeper the deed with its padded papers. These are bytes in the 20 s after each of three joins, heartbeats included.

| least padding | to a keeper | both ways |
|---|---|---|
| 1,024, as it is | 2,403 to 2,611 | 2,777 to 3,056 |
| 512 | 1,889 to 2,097 | 2,261 to 2,540 |
| 256 | 1,525 to 1,733 | 1,897 to 2,176 |

**The padding stays.** Even 256 misses 2 kB both ways, and every party would then learn more from a deed's length about how much its suffix hides. A deposit cannot leave the papers out, since the signature covers them and a restored headquarters may still owe them to the site.

## The simulation

With [excerpts](directory-excerpts.md), 2,000 sites need 6.1 GB. The day took 13 minutes on seed 1 and 11 on seed 3, and all 31,832 answers were right in each.
Under the serial collector the same heap crawled, and logged no more collections, so the simulation now uses the parallel one. A join's longest task went from 260 to 182 ms once it no longer searched all parties for each party.

One machine started 350 real sites, and they answered their first misses. That run then broke off, as its script and its build named a metric differently, and was not repeated.

## The federation

`lab generate --islands 320 --speed 30 --dead 0` makes 1,004 processes. At 112 to a machine of eight cores they used all of it, Earth elected a leader every half minute, and the run was stopped.
At 42 to a machine, with Earth on its own three, every answer and ticket was right. Of 19,140 arrivals, 11 took over 1.2 times the plan's earliest, the worst 41 mission minutes more.
They were not traced. A delay of that size fits an update that just missed the end of a pass, as [in the simulation](shared-letters.md#the-end-of-a-pass).

## The day again, on 0.7

**The question.** With [cheaper sites](cheap-sites.md), what holds up an update at a headquarters of 2,000 live sites, what does a burst write there, and how late is a miss after the leader's death?
One machine holds about 700 sites, which then take headquarters' cores. So the fourth run's 23 machines are the fewest that answer it, this time with a profile of each gateway at headquarters.

This run had [the compressed write-ahead file](cheap-sites.md#the-write-ahead-file), and stopped after the kill. The 21 sites had four cores, and the profiler ran throughout.

| | 0.6's fourth run | 5 |
|---|---|---|
| an update is acknowledged, ms at p50 and p99 | 65, 192 | 63, 285 |
| the leader's host withheld, while they streamed | 18% | 19% |
| written for the burst, MB | 123 | 41, without 27 of the profiler's |
| an idle minute, MB | 36 | 16 |
| the last miss after the kill among the 21, from 9.6 kbit/s up, s | | 3.3 |
| the same among all | 5.6 | 5.5 |

While updates streamed, the state loop was 54% busy and the link's thread 62%. The gateway made 250 MB of garbage a second, and so paused seven times a second for 10 to 35 ms.

| share of the state loop | cause | mend |
|---|---|---|
| 14% | Each flush encoded all 2,000 subscribers, to see which had changed. | It compares their fields. |
| 11% | The streams' rows were CBOR with names, 600 bytes each, and written twice for each message. | A row without names. It had been [weighed and dropped](cheap-sites.md#not-built) for its bytes alone, which was the wrong measure. |
| 6.5%, in one task | A round asked every site for room, and then asked again only to find it resting. | Once, and 128 sites at a time. |
| 3% | Each log entry looked at every subscriber for stand-ins. | Only while there may be one. |
| 7% | The sites' heartbeats, at 1.2 ms a signature, come 16 at a time. | none |
| 4% | Each update visits every site's cursor. | none |
| 13% | The polls of every tenth of a second visit every site. | none |

In the simulation, with 1,000 sites and 200 updates, these took the leader's state loop from 2.4 s to 1.6, and its longest task from 38 ms to 21. That was one run each on busy cores, before the second asking was removed. They were not timed apart.

### With those mends

The sixth run had `--one-popular` and no profiler. Its machines had other processors, and the leader's host withheld nothing while updates streamed. **So its gain in time is not all ours.**

| | target | 5 | 6 |
|---|---|---|---|
| an update is acknowledged, ms at p50 and p99 | 50 at p99 | 63, **285** | 32, **105** |
| the same beside 1,714 silent sites, which had been 23 and 48 on 0.6 | 50 at p99 | | 32, **83** |
| written for the burst, MB | 3 times that for 30 sites | **41** | **69** |
| an idle minute, MB | | 16 | 23 |
| the last miss after the kill among the 21, from 9.6 kbit/s up, past a round trip of 0.7 s | 3 s | 2.6 | 2.9 |
| the same among all, whose machines are crowded | | **4.8** | **3.9** |
| the same at 2.4 kbit/s, among the 21 | | **3.8** | **4.1** |
| the last returning site is current, s at 2 Mbit/s and at 2.4 kbit/s | | | 8, 138 |

0.6 wrote 3.1 MB with 30 sites, so the burst is 13 and 22 times that. Thirty were not run again, and would now write less.
The slower updates beside silent sites were not traced. The leader then used 59% of a core while idle, against 26% on 0.6.

**Neither run reached its closing check,** which reads every ticket and reports any wrong answer. The sixth had waited in it for a minute when its time was up. The site that 172 had asked did get its backlog, which it had not in the first run.

**The writes rose** because the least work for a checkpoint had meanwhile gone [from 200 ms to 30](returns-on-one-core.md). An idle minute had seven checkpoints in place of one, and each copies up to 2 MB of write-ahead file. It is now 30 ms for each core, up to 200. That was not run at this size.

The link's thread is now the busiest, at 74% while updates stream, and collections take the gateway a fifth of a core. Those come next, and then the heartbeats' signatures.

The first attempt at this run broke off when the emulator died of an illegal instruction. The commands' start-up cache held machine code for the processor that had made it. It no longer does, and a command starts as quickly.
