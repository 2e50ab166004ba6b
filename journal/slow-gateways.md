# Slow gateways

**The problem.** Every fault that the tests drew was clean: a gateway ran or it did not. Scripts that made one merely slow found that it could stop its island while all looked healthy.
They are in `checks/mended/gateways`. Each puts 300 lookups, 10 misses and 7 updates a second on each of three gateways. The figures are from single runs on four busy cores.

| fault | before | after |
|---|---|---|
| one follower's syncs take 500 ms, and the other dies | no update in 39 s, and over 130 terms | 506 updates of 560, with no election |
| the log's collector stops reading, and the leader restarts | no update until it read again | a gap of 0.2 s |
| all disks hang | `status` said "healthy", and no miss got a reply | `disk-slow`, and after 3 s new misses are refused |
| one follower's syncs take 100 ms | its HTTP lookups were all late, with no alarm | `disk-slow`, and it fails `/healthz` |
| the leader runs for 9 ms in each 100 | it kept the lead and passed `/healthz` | `short-of-cpu` after 23 s; it hands over and fails `/healthz` |
| 5% loss at one follower | no alarm | `peer-lossy`, and it fails `/healthz` |

## A majority that needs a slow disk

Raft's clock stretched only with a node's own syncs. So a sound leader stepped down, and then gave each term up before the slow vote was synced.

| option | verdict |
|---|---|
| Stretch the whole clock by the slowest voter that a majority needs | It stretches heartbeats too, so a sound follower that returns takes its leader for dead. And the leader learns whom it needs only after the silence that unseats it. |
| Double a candidate's wait after each failed election | A candidate whose peers are down backs off too, and then keeps the island waiting when they return. |
| Stretch a follower's wait for a leader that once reported slow syncs | Appends cannot carry the figure, so it would outlive the fault, and a silent death would cost 5 s for good. |
| **Wait for each voter in proportion to the sync time that it last reported** | Chosen (`SlowVoters`). Votes and pre-votes now carry that time, as acknowledgements did. |

We expected that to be enough. Once the simulated disks could take time, all eight cases of `SlowDiskTest` still failed, for three more reasons:

- The leader repeats an append every 130 ms with the entries that are new, and the follower synced each. Its queue grew without end. It now takes only the newest that has queued. A group commit would do the same, but would change when entries count as durable. Dropping a message is always safe in Raft.
- A slow node that won the election kept the lead, since a hand-over needed eight commits as evidence, and it made one in 2 s. A second of syncs is now evidence enough.
- It also synced before each reply to a pre-vote, which binds nobody. And its sound follower took those refusals for a cut.

With syncs of 500 ms an update takes about 4 s, since the stamps and notes of the log share that disk. That is near the 5 s after which a command fails, so a much slower disk is as good as a dead one.

## A log that nobody reads

Threads wrote to standard error themselves, under one lock. `QueuedLog` gives them a queue of 1 MiB, and drops and counts whole lines when it is full.
Logback's asynchronous appender would do that without the count, at the price of a slower start.

## Seeing it

| alarm | evidence | dropped |
|---|---|---|
| `disk-slow` | three syncs in four take over 75 ms for 10 s; or the log's loop has made no status for 3 s | The last three syncs, which the clock uses: one large entry would raise it. |
| `short-of-cpu` | a thread of the lookups' rank wakes over 25 ms late, half the time for 15 s | The lateness of an existing timer: it keeps step with a CPU quota's 100 ms. The loops' queues are long under any heavy load, which is no reason to move that load to another gateway. The kernel's run-queue time misses a throttled or stopped process. |
| `peer-lossy` | one reply to the fence's pings in 25 follows a gap, for 20 s | The share of pings that are lost: every restart would raise it. |

A gateway steps back only while a majority of its island is ready and has no such alarm. If each judged for itself, three slow disks would leave hosts with no healthy gateway, though lookups need no disk.
Our first version did just that when all disks hung, as each trusted its last news of the others. A gateway whose log is stuck now leaves that to the fence, which fails `/healthz` once the others have gone on without it.
Passing HTTP lookups to a peer, as DNS lookups are, was weighed and not built: callers that follow `/healthz` now go elsewhere.

## Certificates

A certificate that had expired broke nothing until a gateway restarted, and one for servers only was taken on and ended every connection.

A renewal must now pass a handshake with itself in memory. A handshake with the certificate in force would be wrong, since a change of authority rightly fails that.
Accepting a server's certificate from a client would also have mended the second case. But any web server's certificate for that host would then pass for a gateway's.

The warning comes 30 days before the last chance to get a new certificate, by the plan. We count the first island that is in reach, and not the last, or a headquarters with one ship at sea would always warn.

## What an independent check then tried

It hung and slowed disks, lost packets, and paused, stopped and killed gateways, on three and on five, two faults at a time. Of 120,000 lookups none was wrong or older, and none of 5,418 tickets was lost.
It did not try keepalived or certificates. It noted three small things, which we left:

- A slow gateway fails `/healthz` for 1.7 s after the death of the leader has made it needed.
- On an idle island a mended disk kept its gateway aside for 21 s, as the verdict waits for eight syncs.
- A gateway whose disk hangs still calls itself the leader in its status, beside `disk-slow`.
