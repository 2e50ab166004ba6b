# A refill that leaves room for lookups

## The problem

On separate machines a refill of 2.8 GB took one to four minutes. It kept 2 MB in flight, which filled the queue of a network that lookups and the fence share. Clients retried after 20 ms, and their retries kept that queue full: 99.6% were late until the load ended.
Each failure began the copy from nothing, and its source was the leader, which has the most other work.

## The pace

| option | verdict |
|---|---|
| A rate in the config | No default suits both a LAN and a tunnel. |
| A smaller window | One chunk of 256 KiB is already 10 ms of a link of 200 Mbit/s, and one at a time is slow on a long path. |
| Slow down when the source's fence rounds do | It is the very thing to protect. But a source with no lookups has no rounds, and the queue may be on the copier's side. Not built. |
| Time the chunks | They also wait for two disks and two pools of background threads. |
| **Time a small probe on the chunks' connection** | Chosen. It is the roll call that every version answers. |

The rate grows by a fifth for each prompt probe. Three in a row that are 3 ms slower than the quickest cut it to 0.7 of what the copy had reached. One late probe is not enough, as a busy machine delays many. A chunk is a millisecond's worth, from 32 to 256 KiB.
With one rate of growth, a tenth, `CopyPaceTest`'s model of a 100 Mbit/s link had over 10 ms of queue for 26% of the time. So the rate creeps once it is near the last that was too high.

Three gateways ran in a network namespace whose loopback was limited by `tbf`. One was refilled with 82 MiB, while a client asked the leader every 10 ms. The machine was crowded.

| link | build | the copy, s | a lookup's median, ms | over 20 ms |
|---|---|---|---|---|
| 200 Mbit/s | before | 3.8, 3.9 | 19, 22 | 41%, 61% |
| | paced | 4.2, 4.4 | 1.8, 2.1 | 1%, 1% |
| 800 Mbit/s | before | 1.2 | 6.1 | 2% |
| | paced | 1.3 | 2.1 | 0% |
| no limit | before | 0.7, 0.8, 0.9 | 1.3 to 2.1 | 0% |
| | paced | **1.0, 1.1, 1.8, 2.3** | 1.4 to 2.0 | 0% |

So it costs time where the copier's own cores are the queue, as in a process that has just started.

On a crowded machine one refill took 6.0 s, where another had taken 2.4. The model showed how that can happen: with 70% of the probes late for another reason, the copy used 1 to 9% of its link.
So a cut below 0.4 of the best rate doubles the 3 ms, up to 12. The model then uses 71 to 86%, and its other cases are unchanged. A storm's queue is longer than that, so the copy still yields to it.

The rate never falls below 8 MB/s. On a slower network the copy fills the queue as before.

## Compression

A checkpoint after a drain has more bytes than it had, with its changes. In chunks of 64 KiB, zstd's level 1 shrinks the worst day's ranges 1.7 times, its changes 1.8 times and its history 2.6 times, at 200 to 270 MB/s on a crowded core.
`--fast=3` was half as fast again, and gave 1.5 to 2.1. The copier asks for level 1 while its pace is under 150 MB/s, and the pace counts what is sent. On a faster network the cores would be the limit.

The copy at 200 Mbit/s then took 1.5 s, with no lookup over 20 ms. That zone shrinks more than the worst day's. At 800 Mbit/s it took 1.2 s, and with no limit 0.8 and 0.9.

## The source

A checkpoint of over 32 MiB comes from a follower that has caught up, doubts nothing and has room. A smaller one is over before it matters, and stays with the leader.
The leader still gives the position that [names the folder](bugs/stalled-refill-forgets-saved-update.md#the-name-comes-first). The copier keeps that request alive, since its pin keeps the log that comes next.
A follower that gives nothing is left for the next, and the last for the leader.

We had meant to copy the follower's existing checkpoint first, and a fresh one after it. Now that [a checkpoint costs what changed](checkpoints-by-change.md), the fresh one is there within a second, so one copy is enough.

## Going on

Each file is checked as it ends, where all were read again at the end. After a failure or a restart, the copier keeps those that the next manifest lists too. Members' files differ, so it goes back to the same source while that gains something.
Nothing is trusted but the checksum, so there is no record of progress to damage.

## The probe had timed the copier's own work

At ten times the size a copy over loopback ran at 125 to 235 MB/s, though nothing else used that network. The probes shared a connection with the chunks, so they waited while the copier decrypted its 2 MB window.
The pace took that for the network's queue. Its smaller, compressed chunks then cost more CPU for each byte, which kept it low.

Chunks now travel on the tickets' connection, and the probes wait only in the network. The window no longer counts chunks that wait for the disk, and a chunk is copied once into its message, not three times. These were not timed apart.

| an empty gateway, 20 million names, on four shared cores | MiB | the copy, s | its own table, s |
|---|---|---|---|
| before, beside a busy origin | 1,500 | 11.9 | 15.6 |
| after | 2,119 | 4.0 | 6.4 |

[A whole day](ten-times-apart.md#on-one-idle-machine) showed little of that gain, as one thread's TLS was its limit.

## Effects had no pace

A returning gateway asks for effects, which come a stretch of up to 3 MB at a time. TCP sends all that its buffer holds, so lookups at the leader waited behind them.

| option | verdict |
|---|---|
| Cut effects into chunks, and pace them as a copy | On a crowded machine the pace falls to 8 MB/s, and a quick return matters most just then. Not built. |
| **A send buffer of 96 KiB, if the peer is within 8 ms** | Chosen. It needs no protocol, and covers the log's long entries too. It bounds such messages to about 190 KB a round trip, so a longer path is left to the kernel. |

With loopback limited to 200 Mbit/s, 44% of the lookups took over 20 ms during a return, and 13% with the smaller buffer. The effects took 3.0 and 2.9 s. In that test a lookup and its round cross the one queue four times.

## Not built: answering before the history has come

History is about 45% of a checkpoint, and lookups need none of it. But a member without it may not vote, or it could be the only holder of a state that it lacks. One that does not vote is sent no entries, and so cannot be current.
That needs learners in the log, and a store whose reads can wait for a file. The order of the files could only let the zones load while the history comes, which is about 2 s at ten times the size.

## What it costs

At ten times the size, over loopback, the copy took 11.9 s where an earlier run's had taken 6.9. Its size was not noted, and the copier's TLS alone took 7.6 s of one thread. [The whole run](checkpoints-by-change.md#at-ten-times-the-size) had 0.23% of its lookups late.
An independent check found that a follower whose syncs take 300 ms makes a refill take 23 s and not 3, since it is given 10 s before the leader is asked.
