# Silence after a fault

## The problem

With one node struck, the others may be silent for 50 ms. The [history checker](history-checker.md) found up to
1,607 ms on two-core machines, always soon after a survivor's start, and up to 477 ms when the origin's leader died in
a huge transaction.

## Passed queries collapsed (4701e9a)

A node that is behind passed up to 512 queries to a peer, and gave each up after 100 ms. That bounded what the sender
remembered, but not what the peer had queued: each query given up made room for another behind it. Once the peer's
queue was longer than the timeout, every answer came too late, and stayed so. The death of the favoured peer sets this
off, as it moves the whole load to a survivor that has never run that code.

`FailoverTest` asks a node that is behind 7,000 times a second for 3 s, and kills one of its peers.

| the survivor's time for a passed query | longest silence before | answered before | now checked |
|---|---|---|---|
| 0.3 ms | 52 to 53 ms | about 5,200 of a possible 10,000 | at most 50 ms, and five sixths of the possible |
| 0.6 ms | 2,810 ms | about 300 of 5,000 | the same |
| 2 ms | 2,811 ms | about 90 of 1,500 | the same |

The sender now follows the peer's queue by the numbers in its answers. When the head of that queue is 20 ms old, it
keeps only 16 queries there, and it gives none up while the queue moves. The age of the oldest outstanding query would
be a worse signal, as one lost datagram or one miss that awaits its ticket would look like congestion. A small fixed
window would refuse the bursts in which a worker hands queries over.

Queries also went first to the peer that was furthest ahead, for 600 ms after its death, at 10 ms each. They now go to
the peer that answered last. And each no longer starts a round of its own only to learn that the node is behind.

This would explain the silences on the two-core machines, but was shown only in the test: those machines' records were not
examined.

## A restarted node began too early (4701e9a)

A node joins when it has applied an entry committed after its start, and by then the log has moved on. It began at once
to pass all its queries on, with a cold JVM, which took the CPU that it needed to catch up. It also reported itself
healthy, so that an operator would stop the next node. Now it counts in the others' rounds from joining, but refuses
lookups until it has once built its peers' floor.

Part of any gain in the checker's figures is that the node says later that it is back: the checker does not time a
fault that strikes while another node has yet to answer.

That first rule was too strict: a ping had to find the node level. Under steady updates nobody waits for a node that
lags by 250 ms, so on slow machines one refused for 27 s, for the last ten of them less than a second behind. It also answered whenever
it touched the floor, and then refused again. Now it has caught up, for good, once it has built the floor of half a second
ago (3eb0999). Its state loop also got the workers' priority (ded28c7), since it had been runnable without a core for 65 to 85% of the time.
That gained little in a trial by `renice`: the whole JVM had only half of its two cores to divide.

## Collection pauses (28a0dda)

The first guess for the huge transaction was a floor ahead of both survivors. Reading the code ruled that out for a
single fault: the 250 ms of patience lets the offer pass a slow minority, but never the majority. The JVM's log showed
pauses as long as the silences. With one node of three down, a pause of either survivor stops both. G1 keeps the young generation at a
twentieth of the heap or more, whatever the pause goal, and nearly all that a draft allocates survives.

Runs of `checks/history run --huge 2400000 --faults 0 --rate 5000`, one each, on 32 cores shared with other work:

| young collections with over 500 MiB in use | load | count | median | p99 | longest | over 50 ms | total |
|---|---|---|---|---|---|---|---|
| before | 55 to 90 | 1,312 | 20 ms | 104 ms | 392 ms | 272 | 37 s |
| `NewSize=8m` | about 50 | 2,500 | 12 ms | 59 ms | 103 ms | 45 | 39 s |

Both rows cover about the origin's part of the run. The loads differ, so the comparison flatters the change. In the
second run, the six leader kills gave silences of 7, 13, 16, 18, 28 and 75 ms. Most of its long pauses were mixed
collections, so `G1MixedGCCountTarget=32` was tried, and has since gone. It showed no gain: in a third run, at a load of 75 to 120, they
averaged 33 ms against 25 ms. That run's leader kills gave 11, 16, 23, 24, 31 and 72 ms, and once stopped updates for
4.6 s, which was not looked into. In both runs the silence over 50 ms was at the replica. Neither broke a promise.

## A run on few cores

`checks/history run --seed 5 --faults 16`, with each gateway of Tharsis held to two CPUs that other work shared (load up
to 120), broke no promise. Nine of ten single faults gave 7 to 23 ms of silence. The other gave 140 ms, ten seconds
after the lab's first start. Updates stopped for 1.2 s once, and for 7.7 s once. In that case both islands had nearly
stopped saving 1.5 s before the kill, which points to the disk that they shared.

## A leader that is killed (344d7d8)

At 420,000 lookups a second, the second after the leader's death decided the worst day: half a second of misses had piled
up. A shorter timeout would cause elections on busy machines. But when only the process dies, its kernel closes its
connections, and the followers know at once. They now take the heartbeats for overdue, and stand 20 ms apart in the order
of the members. It is still a pre-vote, so one broken connection deposes nobody. In 50 simulated kills a command took at
most 50 ms in at least 45, where the timeout alone takes over 400. A pause or a power cut still waits for the timeout.

## A node that missed the drain (8112610, a6c09ba)

It had the whole log within a second, and then applied it for 14 s. The state that it was working towards lay on the
leader's disk. The leader now records how long each stretch between checkpoints took it, and offers its checkpoint when
fetching is quicker. Time is the measure, not bytes: the drain is only 17 MB of log. Only a node that has not yet joined
asks, since a restore fails the commands that it has waiting. It goes on replaying meanwhile, so a source that dies costs
nothing; the price is CPU, and two copies of the table for a moment.

The first version gained little: 11.7 s, of which 9.4 were the transfer of 204 MB on crowded cores. Each chunk waited for
a read, a round trip and a write in turn.

| an emptied node fetches 135 MB, three runs | seconds |
|---|---|
| one chunk of 512 KiB at a time | 2.8, 2.8, 3.2 |
| eight of 256 KiB (chosen) | 1.0, 1.1, 1.1 |
| and AES compiled after a hundredth of the usual calls | 1.0, 1.3, 1.5 |

The last row seemed to clear the cipher. It had not: see below.

Under load the node then answered after 3.5 s in one run and 6.3 s in another, and after 7.3 s when killed as the drain ended.

## Why a transfer beside a replay was slow (ac694d4, ea68603, e5b32aa)

We had suspected the replay's own checkpoints. A start of 3.95 s used 7.5 s of CPU on two cores: 2.6 in the compilers, 1.7 in a
replay that was then thrown away, and 0.75 in the checkpoint threads. A profile showed half of the receiving thread in
`GHASH.blockMult` and its like. Only optimised code uses the processor's AES instructions, and there is one optimising compiler,
which the start-up cache's profiles kept busy with all that the rehearsal had run. So the earlier trial of lower thresholds had only put the cipher in a queue.

| an emptied node fetches 150 MB under 20,000 lookups a second, three runs in turn | the fetch, s | start to first answer, s |
|---|---|---|
| profiles | 0.85, 0.88, 0.90 | 2.15, 2.18, 2.17 |
| profiles, and a low threshold for the cipher | 0.74, 0.83, 0.92 | 2.07, 2.10, 2.20 |
| neither | 1.74, 1.78, 1.92 | 2.77, 2.79, 3.33 |
| the low threshold alone (chosen) | 0.69, 0.58, 0.55 | 2.04, 1.32, 1.63 |

The replay now stops while a fetch keeps to the time that justified it, so a fetch that fails costs at most that time. This alone took
the fetch from 2.35 to 1.3 s. The leader doubles its own time for the log, since the asker's code is cold, and counts what it has not yet saved:
at the end of a drain that is most of it, and the old rule offered nothing.

That made shortcuts so attractive that a starved node took them in a row, and the history checker saw one stop itself: the second
install deleted the first checkpoint under its restore. The race was older, but had needed two fetches. A checkpoint is now pinned
until it is restored, and a node takes one shortcut in 30 s.

## Not done

- **Counting in rounds before the replay ends.** A commit position is a safe floor, but it need not be the position of
  any view, so an idle island could never show it. Floors would have to become applied positions.
- **Updates with a survivor behind.** They wait until it has caught up, as a change is shown only once a majority has
  built it. Holding the island to its slowest node would prevent that, and let one slow node throttle all.
- **A node restarted in a huge transaction** still has to work it out again, and issues no tickets meanwhile.
- **Faster replay.** Entries are still applied one at a time.
- **Remark pauses** of 20 ms, and up to 100 ms on the loaded machine, remain.
