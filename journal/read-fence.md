# The read fence

## The problem

Followers apply the log at different moments, and a stock resolver carries no token, so the island
must keep its own nodes from showing an older serial. In the seeded simulation, reading each node's
newest view broke that in all five seeds that the test tries.

## Choices

**A quorum register, not a lease.** It needs no clock and no leader. A lease was not built, so the
two have not been compared.

**One kind of round.** A round is both the first phase of every read begun before it and the second
phase of reads that have already learned a floor. A retry, a hedge to another peer and the second
phase are then all "start another round", and a late reply to any round still counts.

**Tries, not time.** A peer is given up after a count of retries or beats. With deadlines, a node
coming out of its own pause would blame its peers and refuse the queries in its socket.

**Enough old voters to meet every majority, not a majority of them.** The two differ only for even
sizes. With a majority, removing one of two voters would wait for ever for the node that was
removed.

**A gate on membership changes.** Counting old voters works only while a node remembers them. After
a restart from a checkpoint it does not, and rebuilding the list from the log could demand voters
that are long gone. So the leader reads each change through the fence before it proposes the next.
Replacing a node is two changes, and at first made them back to back; reading the code found that,
not a test.

## Does the check catch faults?

3,000 seeds ran clean, in 80 s. Then one rule at a time was removed:

| Removed | Simulation (40 seeds) | Directed test |
|---|---|---|
| equality in the first phase | caught, seed 0 | caught |
| the second phase | caught, seed 4 | |
| the floor taken at joining | missed | caught |
| checking a learned floor with new voters | missed, also in 400 seeds | caught |
| counting old voters | missed (the simulation obeys the gate) | caught |
| the channel in a reply | missed | caught |

The guess that random faults would find every hole was wrong: four rules need three or four
particular events in order. The tests for the third and fourth were written after those mutants
survived everything.

## Cost

Islands of one and of three processes, with the fence and the DNS port but no log. One worker and
one pinned core a node, 2 million names, Zipf queries, loopback, runs of 3 s. The machine was shared
and busy (load average 15 to 23 on 32 cores), so only medians and CPU mean much.

| Load on each node | CPU µs a lookup, one node | three nodes | median delay µs, one | three |
|---|---|---|---|---|
| 1,000/s | 27, 43 | 51, 92 | 45, 55 | 130, 140 |
| 20,000/s | 12, 14 | 37, 39 | 37, 43 | 98, 109 |
| saturation, 4 runs | 4.8 to 5.2 | 4.8 to 5.7 | | |

At saturation one node answered 191,000 to 208,000 a second, and each of three 135,000 to 198,000.
The thread that replies to probes took 7 to 9% of a node's CPU. An earlier set of runs gave 230,000
to 258,000 for one node but only 45,000 to 78,000 for each of three. That did not recur in two more
sets; other work on those cores is the likely cause, but it was not found.

Pausing the favoured peer at 20,000/s lost no query, and the slowest took 7.5 and 8.5 ms in two runs,
as it did without a pause.

At 20,000/s nearly every query gets a round of its own, and the cost is the wake-ups. Gaps between
rounds came later: see [lookup-speed.md](lookup-speed.md). Having the workers reply to probes was not tried.
