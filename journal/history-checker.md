# Checking the promises on real processes

The simulation runs the cores, but not the sockets, threads, RocksDB, the JVM's warm-up or a real power cut. The
history checker covers those. Its figures are among [the earlier figures](earlier-figures.md#the-history-checker).

## Design

**Record, then judge.** The benchmark's generator checks answers as they come, against a list of edits that is fixed
beforehand. Under faults the order of transactions is not known beforehand, and some have no known outcome. So each
carries a mark, acknowledgements and IXFR give the order, and the model applies what the writers sent. The product
supplies no contents to the model. The benchmark's message writer is reused.

**Python was enough.** Four processes sent 20,000 lookups a second at about a quarter of a core each. Judging 6.2
million took 30 s on 8 cores. P2 needs no sort: for each serial, keep its first receipt and the last request that
still got it.

**No retries.** A client that tries another node hides the silence that is to be measured.

### P7 and P8 from outside

P7 rested on the island's own count, and P8's *never refused* on one stale answer anywhere in the run.

| for P7 | why, or why not |
|---|---|
| open the sealed parcels, as the simulation does | not built: it needs X25519 and AES, which Python lacks, and a second copy of the link's formats |
| weigh the link during the usual load | not built: requests are a few bytes each among the feed's |
| weigh it when all is quiet, with random names | chosen: it knows no format. The first asking cost 207 to 271 kB in six runs, and on the sound product each further one 3 to 5 kB. |

For P8, "no refusal during an outage" would raise false alarms on two cores, where a sound gateway refuses whenever it falls behind. But that
strikes all zones alike, so the other zones of the same node are the control.

Three faults were planted in the real program, at 500 lookups a second:

| planted | the rules before | the new rules |
|---|---|---|
| half of the stale answers are refused as "not ready" | missed | 291 of 969 refused, against 0 of 595 for other zones |
| each miss sends a request | caught by the count | 502 kB when other hosts asked |
| a restart forgets the requests sent | not tried with a restart under load | 216 kB after the restart |

### Members and upgrades

Each round of changes ends with the founders as members, so that the final reads need no other list of nodes. Of three `--wide` runs that finished,
one reported a ticket that nobody had asked for. The fault was the checker's: its TCP client recorded only the lookups that got a reply. Drawing that
client's questions again found the name in a batch with 15 replies of 16, sent as the node was killed.

A first run broke off because it repeated a `replace` that had succeeded, which is refused. It now orders only what the list of members still lacks.

Three `--upgrade` runs from 0.1.0, to 0434ab5, 472fba0 and 42e3e0e, broke none of P1 to P4 or P6 to P8. All missed time targets, with nine
JVMs on three cores. In the second, the only one with the optimising compiler on, a gateway of either version took up to 46 s to answer again.
Ten data folders were also replayed by 0.1.0 and by a later build, 25 to 624 entries each, and gave equal stores and heads.

## What it found

| run | faults | broken |
|---|---|---|
| one machine, seeds 1 and 5 | 10 and 45 | nothing |
| eight machines, first | 41, with 12 power cuts of a whole island | a ticket pending after its name was answered, twice |
| eight machines, second | 102 | nothing |
| 2.4 million edits, twice | 4 and 16 | nothing |
| eight machines, repeated on 02c45bc | 102 | nothing |
| 2.4 million edits, repeated on 28a0dda | 16 | nothing |
| nine machines, on 45961bc and f8be0c1 | 101 each | nothing |
| 2.4 million edits, on 725aaa4 and f8be0c1 | 12 and 10 | nothing |
| one machine, seed 5, on f8be0c1 | 27 | nothing |
| nine machines, trials on 3f8b1e4 and a08c57d | 11 and 22 | nothing; in another trial [a restart crashed](#why-a-gateway-stayed-behind) |
| nine machines, 2.4 million edits, and seed 5, on 6c788a6 | 104, 12 and 27 | nothing |
| nine machines, twice each on 8e87202 and 6286c67 | 15 each | nothing |
| nine machines, 2.4 million edits, seed 5, `--wide` and `--upgrade`, on 7d47cf2 | 104, 13, 27, 38 and 19 | nothing |

**A ticket behind its name.** After a power cut of Tharsis, a lookup of a name gave NXDOMAIN, and 2.2 s later its
ticket still gave 202. A reply makes the name visible at once, but tickets are answered by later log entries, 256 at
a time. No serial went back, so the rule could have been dropped. It was kept, because a holder should not wait
behind a blackout's millions of other tickets: a fetch now answers its ticket ahead of its turn. Showing the answer
without a log entry was rejected, as the inbox would then lack a ticket that had given 200. Only the two repeated runs came
after this change; `TicketsTest` covers it.

**A node that answers is not yet a spare.** With warm nodes, the others' silence was mostly 20 to 45 ms on the eight
machines. Six faults gave 188 to 1,607 ms, all within about a minute of a survivor's start. The likely cause, not
proved: a cold JVM on one effective core applies the log little faster than it grows. Such a node answers by passing
queries to a peer, and so looks sound; but when one of the other two is struck, the island has to wait for it. In
steady state the gateway had 50 to 70% of a core there, a third of it in the state loop, and 4 to 30% went to the
optimising compiler. [Silence after a fault](failover.md) follows this up, and the silence of up to 477 ms when the
origin's leader died during a huge transaction.

**Two of three.** After a power cut of all of Tharsis, two nodes were started. They saved updates 19 s after the cut,
before the third was started.

## The repeat

The same workloads, limits, fault plans and seeds were run again, once each, after the work in
[Silence after a fault](failover.md). The checker's rules were not eased in between.

| | eight machines, second | repeated, 02c45bc | 2.4 million edits | repeated, 28a0dda |
|---|---|---|---|---|
| lookups | 16.0 million | 15.3 million | 2.0 million | 3.1 million |
| refused, unanswered | 2,540,245 and 1,058,641 | 1,398,028 and 507,457 | | 67,084 and 52,707 |
| updates saved | 101,769 | 143,031 | 92,592 | 88,848 |
| tickets | 74,078 | 79,951 | 29,840 | 38,677 |
| `silence_ms`: median, worst | 32, 1,607 | 26, 94 | 125, 477 | 66, 111 |
| faults with over 50 ms of silence | 10 of 79 | 6 of 80 | 3 of 6 | 3 of 6 |
| `updates_ms`: median, worst | 323, 7,600 | 300, 1,393 | 561, 748 | 718, 1,790 |
| `tickets_ms`: median, worst | 384, 7,600 | 353, 1,531 | 475, 475 | 837 |
| `worst_late_share` | 0.58 | 0.25 | 0.25 | 0.19 |
| first update after a cut of Tharsis, with two nodes | 19 s | 10 s | | |

Every time target is still missed. The long silences are gone, but updates in the huge run stopped for longer than
before, on a busier machine (load 70 to 130); the cause was not looked for. The one-machine run of 45 faults
(`run --seed 5 --faults 40`) was not repeated. It had given at most 26 ms of silence and 579 ms without updates, and a
`worst_late_share` of 0.03.

The comparison is not exact. The machines were new ones. The faults had the same kinds, islands and spacing, but 18 of
those that draw a node hit another of the same island, probably because five more machines were up for the run at full
size. The faults began 8 s earlier in the recording, and the load ended sooner after the last.

**Silence does not measure refusals.** A node that answers one query in a few milliseconds is not silent, whatever it
does with the rest. Counting by node and 10 s showed one refusing 65% of its lookups in the first 10 s of load, and 14%
from 30 s and 13% from 360 s, when no gateway was struck. A 30 s trial of the set-up without faults, on b2f9f0d, showed the
same: one node refused 53 to 87% for 12 s, and `worst_late_share` was 0.06. The other two refused nothing, so a client
that asks again is served. Only `worst_late_share` counts these, and it leaves out the first 10 s.

**Full size.** Three two-core machines served 2 million names at 20,000 lookups a second for 300 s, with p99 at 14.1 ms.
A 30 s trial on b2f9f0d gave 16.4 ms. Those runs had no writers. The checker's lab saves about 190 updates and issues
about 100 tickets a second, and its gateways were often over 90% busy.

## With pieces and a third island

Transactions now travel in pieces, letters are shared behind a relay, and workers reply from sockets of their own. The
checker met none of that among ordinary traffic. So 725aaa4 added a writer of 9,000 edits on the names that are looked up
most, an island that follows every zone, and a test of each reply's source. No rule or limit changed.

Hellas cannot be counted on to share Earth's letters with Tharsis, which holds `archive.` only in part. It and Earth want
the same from Tharsis. The checker does not assert that letters were shared; in 45 s without faults the relay took in 10.1 MB
and sent on 11.4 MB.

| | nine machines, 45961bc | nine machines, f8be0c1 | 2.4 million edits, 725aaa4 | 2.4 million edits, f8be0c1 |
|---|---|---|---|---|
| faults | 101 | the same 101 | 12 | 10 |
| lookups | 17.2 million | 16.5 million | 5.6 million | 3.5 million |
| refused, unanswered | 1,015,793 and 827,865 | 969,699 and 822,724 | 358,714 and 147,004 | 128,429 and 63,214 |
| updates saved; of those, large | 209,739; 111 | 201,625; 140 | 63,231; 33 | 48,012; 20 |
| tickets | 95,881 | 90,210 | 35,287 | 24,878 |
| `silence_ms`: median, worst | 24, 196 | 22, 433 | 12, 16 | 9, 12 |
| faults with over 50 ms of silence | 5 of 79 | 3 of 76 | 0 of 5 | 0 of 5 |
| `updates_ms`: median, worst | 308, 1,200 | 317, 1,122 | 268, 399 | 334, 349 |
| `tickets_ms`: median, worst | 236, 1,628 | 223, 1,221 | | |
| faults that stopped either for over 1 s | 2 | 1 | 0 | 0 |
| `worst_late_share` | 0.18 | 0.12 | 0.20 | 0.018 |
| first update after a cut of Tharsis, with two nodes | 11 s | 8.1 s | | |

Each was run once. The two on nine machines had the same hosts and faults, but the pauses between their three batches of
faults differed, and half of the first record was judged on the clients' machine while it ran. Their difference is within what
the machines' changing speed could explain. They do not compare with the eight machines above, whose load was lighter and
whose faults were others. The first huge run had 7 cores shared with other work, and the second 8 of its own. In both, every
timed kill fell at the origin.

**One slow node makes most of the late share.** On one of Tharsis's machines the host withheld up to 40% of a core. When
that gateway was cold or had been away, it fell behind and stayed so for seconds, while its peers had room. In per cent of a
core it then spent about 34 on tunnels, 25 to 30 on compiling, 15 on passing queries, 13 on the DNS port, and only 10 to 20 on
applying the log. The fence's long patience does not help, as under this load an update always awaits the next view. In the
first run both stops of over a second came within 16 s of a power cut of all Tharsis, and neither fault struck the leader.

**Lowering the compilers' priority was no cure.** Tharsis was killed and started eight times under load, every second time with
the compiler threads at nice 19. Seconds' worth of lookups refused, late or unanswered in the 25 s that followed:

| | as it is | nice 19 |
|---|---|---|
| the two quicker machines | 3.1 to 7.4, mean 4.6 | 2.6 to 3.3, mean 3.1 |
| the slow one | 4.4 to 14.7, mean 9.8 | 5.9 to 23.5, mean 12.3 |

**A node that is catching up flickers.** In the first huge run a restarted gateway answered for a moment, and then refused nearly
everything for 5 s; that is the 0.20. By reading, it answers whenever it touches the floor, but passes queries on only once a ping
has found it level. The checker takes its first answer for its return, and that rule was left as it is.

**The silence of 433 ms is not explained.** It came 1.6 s into a one-way partition of the old leader, after the election. Both
survivors refused everything, and then held another election, which suggests that they had lost each other over UDP and TCP alike. Both had idle
cores, and neither had a collection pause over 30 ms. One machine's CPU samples skip that second, which would fit a stall of that
machine, but does not prove one. It counts as a miss.

## Why a gateway stayed behind

Nine machines ran 3f8b1e4 through 11 faults at Tharsis. Twice a second, each gateway's threads were read from
`/proc/PID/task/*/schedstat`, and its log positions from `/metrics`. `worst_late_share` was 0.32.

**The state loop waited for a processor.** The lagging node had the log, and was 50 to 1,600 entries behind in applying it. Its
`state` thread ran for 13 to 20% of each second and was runnable for 65 to 85%, so it waited neither for peers nor for the disk. Of the
two cores, the host withheld 30 to 45% of one, and the process got about 85, which five or six busy threads shared equally. The log
needed about 17%: just the thread's share.

Raising its priority helps less than that suggests, as it only divides what the process gets. Eight restarts of the slowest gateway,
in the order of these columns and back; its peers were still warming during the first three:

| | as it was | `state` at nice -5 | and `fence` | `state` at -10; `fence`, `raft` and `peer-in` at -5 |
|---|---|---|---|---|
| `state` running, % | 23, 20 | 25, 23 | 29, 22 | 28, 24 |
| `state` runnable, % | 66, 67 | 58, 60 | 60, 59 | 51, 48 |
| first answer, s | over 14, 9.3 | over 14, 5.1 | over 14, 11.4 | 8.6, 7.9 |

At -10 the lookup workers waited about twice as long. The product took -5 for `state` and `fence` (ded28c7).

**A restarted node never counted as caught up.** That needed a ping to find it level, but nobody waits for a node that is 250 ms behind.
One refused nearly everything for 27 s, though for the last 10 it trailed by about a second or less. It answered for a moment in between,
which made the 0.32. The same state gave a silence of 304 ms when the leader was cut off: the node could not build the floor until the
election, and refused where it could have passed queries on. Trailing by half a second now counts (3eb0999).

**A restart could crash.** Five of eight restarted nodes fetched a second checkpoint straight after the first. In another trial the second
replaced the first while the starved state loop was still reading it, and the process stopped. A checkpoint is now kept until it has been
restored, and no second shortcut is taken within 30 s (de3fb9a).

With the first two changes, 22 other faults at Tharsis on the same machines (a08c57d) gave a `worst_late_share` of 0.065, silences of
at most 42 ms, and gaps of at most 760 ms in updates and 844 ms in tickets. No gap over 1 s came in these two runs, so its cause is still a
guess: replacing a silent leader takes 500 to 760 ms, and a survivor that is behind must then catch up.

**Stricter rules.** A reply from another address than the one asked had counted only as unanswered, and any REFUSED without an
Extended Error had passed. Both now break a rule, as does a link's outage that brings no stale answer (9fdca28).

## The run on 6c788a6

| | nine machines, f8be0c1 | 6c788a6 | 2.4 million edits, f8be0c1 | 6c788a6 | seed 5, f8be0c1 | 6c788a6 |
|---|---|---|---|---|---|---|
| faults | 101 | 104 | 10 | 12 | 27 | 27 |
| lookups, millions | 16.5 | 17.6 | 3.5 | 7.4 | 4.0 | 5.1 |
| refused, unanswered, % | 5.9, 5.0 | 8.5, 8.6 | 3.6, 1.8 | 5.2, 2.5 | 7.5, 6.9 | 7.6, 6.3 |
| updates saved | 201,625 | 201,171 | 48,012 | 56,695 | 56,185 | 53,142 |
| tickets | 90,210 | 85,886 | 24,878 | 43,704 | 25,868 | 29,487 |
| `silence_ms`: median, worst | 22, 433 | 28, 47 | 9, 12 | 31, 43 | 10, 20 | 15, 32 |
| `updates_ms`: median, worst | 317, 1,122 | 385, 3,267 | 334, 349 | 375, 393 | 270, 533 | 274, 1,227 |
| `tickets_ms`: median, worst | 223, 1,221 | 448, 4,118 | | | 90, 524 | 164, 435 |
| faults that stopped either for over 1 s | 1 of 76 | 4 of 75 | 0 of 5 | 0 of 5 | 0 of 15 | 1 of 15 |
| `worst_late_share` | 0.12 | 0.22 | 0.018 | 0.17 | 0 | 0.001 |
| first answer after a power cut, s | 2.5 to 11 | 2.6 to 10, or 21 if struck again | | | | |
| first update with two nodes, s: Tharsis, Earth | 8.1, 4.7 | 9.0, 4.8 | | | | |

The long silences did not recur, but **the late share and the stops are worse**. The old commit was not run on these machines, but
[a later comparison](#old-and-new-on-the-same-machines) points the same way. The workload, its seed and the limits were the same. The machines were new, and the faults were
drawn anew, with the same kinds and about the same spacing: 2 s without power, 3 s for the rest, and about 5 s between. On the nine machines each host ran
a package with a start-up cache of its own.

One change does move the late share by itself. A restarted node now answers once it trails by half a second, and is counted as sound a second later,
while it still passes queries on and refuses many. Before, it refused everything for longer, and that was not counted.

Three quarters of the late lookups were at one gateway, whose machine was 94 to 100% busy. It was a survivor in all four long stops, and late
with lookups at the time, which fits the guess above. In the longest, a large transaction was under way too. The stop at seed 5 lay wholly
within a large transaction of the same zone.

**The huge run was started twice.** The first broke off with no verdict: after its tenth kill a gateway could not listen, as one of its
ports was in use. The lab takes ports up to 32,767, and expects outgoing sockets to lie above them. That machine's begin at 16,384, so a client
had probably taken the port. The second start was on the same machine, unchanged.

## Old and new on the same machines

Nine further machines of the same shape ran 8e87202 (6c788a6 but for the lab's choice of ports) and 6286c67 (the product of f8be0c1) in turn.
Each run had a new lab, its commit's launcher and start-up cache, and the checker of 8e87202, for 145 s at 20,000 lookups a second. The same
15 faults struck Tharsis from second 15 on: a pause of 3 s, a partition of 3 s and a power cut of 2 s, five times over, starting 7, 7 and 11 s apart.
Each gateway took five; `tharsis-2` had one power cut and the others two. No run broke a rule.

| in the order run | new | old | new | old |
|---|---|---|---|---|
| local lookups late, refused or unanswered, struck periods included, %: `tharsis-1` | 21.4 | 28.1 | 23.0 | 27.3 |
| `tharsis-2` | 12.8 | 14.2 | 17.0 | 15.5 |
| `tharsis-3` | 33.9 | 18.7 | 21.7 | 22.2 |
| all Tharsis | 22.7 | 20.3 | 20.6 | 21.6 |
| all Tharsis, without the first 10 s | 22.8 | 20.1 | 21.6 | 21.3 |
| `worst_late_share` | 0.22 | 0.10 | 0.15 | 0.061 |
| `silence_ms`: median, worst | 33, 51 | 28, 79 | 30, 71 | 29, 40 |
| `updates_ms`: median, worst | 643, 2,643 | 348, 771 | 524, 1,418 | 343, 1,081 |
| `tickets_ms`: median, worst | 619, 2,790 | 280, 1,007 | 492, 3,092 | 247, 575 |
| faults that stopped either for over 1 s | 3 of 14 | 1 of 15 | 1 of 15 | 1 of 14 |
| faults known to have struck the leader | 9 | 6 | 8 | 7 |
| updates saved | 37,457 | 39,866 | 38,288 | 39,149 |
| tickets | 15,971 | 17,363 | 16,526 | 17,066 |

**Clients lost about as many lookups with either:** 21.6% against 21.0%, a gap smaller than that between two runs of one commit. So the changes made
[for a gateway that stayed behind](#why-a-gateway-stayed-behind) show no gain here. `worst_late_share` was over twice as high in both pairs. Both of the new code's
worst windows hold a restarted node's return, which fits its being counted as sound sooner.

**The stops are probably worse.** The longest was about 3 s in both new runs and about 1 s in both old ones, as in the long runs, and the new code saved 4% fewer
updates and issued 6% fewer tickets. The change that causes it was not looked for.

Two runs each do not prove it. The new code went first in both pairs, and more of its faults met the leader, which raises the medians. Hosts withheld up to 20% of a
gateway's processor time, unevenly. Both commits also had gaps of 3 to 5 s on one gateway that `tickets_ms` does not count: in a lab's first 10 s, or just after
that gateway's own fault.

In the longest stop of the first of these runs the new leader stood within a second, and one survivor had started 21 s before. So that node's lag is
the likely cause, not the election. The first suspects are the start-up cache without profiles (ac694d4), the state loop's priority over the compiler and
the log (ded28c7), and pinned workers (a08c57d). [None of them was the cause](starved-machines.md).

## The run on 7d47cf2

This followed the changes in [Faults on starved machines](starved-machines.md). Each run was made once, with the same workloads, seeds and limits.

| | nine machines, 6c788a6 | 7d47cf2 | 2.4 million edits, 6c788a6 | 7d47cf2 | seed 5, 6c788a6 | 7d47cf2 |
|---|---|---|---|---|---|---|
| faults | 104 | 104 | 12 | 13 | 27 | 27 |
| lookups, millions | 17.6 | 18.4 | 7.4 | 8.0 | 5.1 | 6.7 |
| refused, unanswered, % | 8.5, 8.6 | 14.3, 7.2 | 5.2, 2.5 | 4.5, 2.1 | 7.6, 6.3 | 9.8, 6.4 |
| updates saved | 201,171 | 153,004 | 56,695 | 59,077 | 53,142 | 40,237 |
| tickets | 85,886 | 81,896 | 43,704 | 47,573 | 29,487 | 32,909 |
| `silence_ms`: median, worst | 28, 47 | 27, 59 | 31, 43 | 20, 28 | 15, 32 | 20, 62 |
| `updates_ms`: median, worst | 385, 3,267 | 448, 1,308 | 375, 393 | 334, 421 | 274, 1,227 | 441, 897 |
| `tickets_ms`: median, worst | 448, 4,118 | 536, 1,809 | | | 164, 435 | 561, 736 |
| faults that stopped either for over 1 s | 4 of 75 | 5 of 74 | 0 of 5 | 0 of 5 | 1 of 15 | 0 of 15 |
| `worst_late_share` | 0.22 | 0.013 | 0.17 | 0.012 | 0.001 | 0.007 |
| Tharsis's windows over 1% late | 290 of 724 | 1 of 728 | | | | |
| first answer after a power cut, s | 2.6 to 10, or 21 if struck again | 3.9 to 19, or 36 | | | | |
| first update with two nodes, s: Tharsis, Earth | 9.0, 4.8 | 18.2, 9.4 | | | | |

**Sound gateways are now seldom late, and the longest stops are under half as long.** Every time target is still missed on the nine machines, and no fewer faults stop updates for over 1 s.

**Restarts took twice as long, more lookups were lost in all, and a quarter fewer updates were saved.** `worst_late_share` leaves a gateway out until it answers again,
so a slower return cannot raise it. Refused and unanswered lookups together rose from 17.1% to 21.5%. The cause was not established:

- The old commit was not run on these machines, and the faults were drawn anew in the same mix. Tharsis's hosts withheld 5 to 7% of its processor time.
- Seed 5 has the same faults, and points the same way: it lasted a third longer, as each fault waits for all nodes to answer, and yet saved fewer updates. Its machine was another too.
- Tharsis had 38 restarts, and fetched 27 checkpoints. In one return of 19 s, the gateway listened after 4 s, had installed a checkpoint after 7 s, and needed 12 s more to catch up.
- Writers wait for each acknowledgement, so gathering commands for 200 ms (54d286c) should lower their count and raise the median stops.
- Of the two gateways started alone at Tharsis, one had been back for only 7 s before the cut, and had to fetch a checkpoint. The third was started 17 s after the cut, and joined 4 s after the first update.

`--wide` and `--upgrade` ran at the full 20,000 lookups a second; their figures are among [the earlier ones](earlier-figures.md#the-history-checker).
A second upgrade run was started by mistake in the folder of the first, 6 s after it. It wrote the same zones again and was refused a lab, so it has no record.

## Wrong guesses

- The first huge run made no kill at the replica: it had applied the transaction while the origin was restarting.
  The last link is now held down until the origin's kills are over.
- `--rate 1000` did not make a run light. The writers and HTTP clients kept their pace, and eight JVMs on two cores
  took one to two minutes to recover from a fault. Hence `--slow`, and only the quick compiler in the short run.
- In the first run on nine machines 42 of 153 large transactions had no known outcome. Nearly all had met a closed connection, as the
  writer kept its connections while they were idle. With a new one each time it was 1 of 146.
- Two forgeries were not caught at first, because one of them changed the clean record that the other began from.

## Tests that had been eased

| test | change | verdict |
|---|---|---|
| `DeliveryTest`, three cases | observed through a ledger listener | Weaker: a listener sees commits, but not what lookups see between them. Two cases now also check after every scheduler step, and the third has its `transactionsBehind` again. |
| `HubTest` | waited 75 s, not 15 s | Needed for the old upstream's release, which now follows a 60 s heartbeat. Confirmations had no such reason, and are checked at 15 s again. |
| `PartialsTest`, idle name | checked the pin on day 31 only | Weaker. It now checks every day: held before day 38, gone after day 45. |
| `PartialsTest`, restored origin | silences the old origin | Sound. The fixture left two origins running, and its post knows no epochs. `PostTest` checks that an older epoch's letters are ignored. |
| the checker's TCP client (42e3e0e) | records lookups that got no reply | Sound. Only a question that it really drew can now excuse a ticket, as over UDP, and those lookups now count as late. |
| the simulation's last comparison (f5b2cc9) | waits until the fence shows what the node has applied | Sound. Seed 2240515 had read #24 of 26, which equalled the model and was the newest that any host had seen. Every record must still equal the model's head. That one read no longer tests the plain fence, which the hosts' lookups do. |

The weaker ones all passed on the unchanged product once made stricter.

## Unusual input

276fc31 kept its promises through hundreds of crashes, and broke them for an empty TLSA record. The checker had only ever sent A, TXT,
NS and CNAME, in small sets, and looked at partial replicas only where its lookups happened to fall.

The odd input has a zone of its own, but joins the same model, so every older rule applies to it. A separate judge was the first plan; it
would have needed its own way to order transactions whose replies were lost. Its lookups stay out of the latency figures and of Fisher's
test, which assume zones drawn at random. The samples' wire forms are what BIND's `named-rrchecker` makes of their words.

Each part alone, with `--faults 0`, against 276fc31:

| part | what broke |
|---|---|
| `--unusual unsound --seconds 50` | 80 wrong answers at the current serial, in another zone; 12 tickets lost |
| `--unusual sizes` | Earth's gateways stopped on a letter of 1,080,780 bytes; 385 tickets never answered |
| `--unusual wildcard --seconds 100 --names 50000 --slow 2` | no older rule. The new one did: a replica stood still for over 30 s. |
| `--clocks` | 114 lost tickets, inboxes with gaps, and answers 19 s old with no stale mark |

The first try at `sizes` passed on 276fc31: the two questions were asked in turn, and their replies did not share a letter. The wildcard
shows that a check made only after the load has stopped cannot see starvation, as the replica then catches up.

On 2544576 and 667ddbe, on a machine with a load of about 70, the new parts found no wrong answer and no lost ticket. A hot wildcard did age
the other partial zone, by 35 s in one run and 20 s in the next. A follower whose clock was set back gave one unmarked answer that was 8.3 s old.

P7's bound had to give way in one case: an island that is upgraded before its origin asks again for what it holds (5,530 requests for 4,674 names).
Only names that were missed before its format rose may count twice.

## A hide under a wildcard

The second record once found held denials that missed for 7 s with no order about them. A replica of `earth.` was behind after a cut, and Earth had hidden `h.earth.` while `*.earth.` existed.
The wildcard then answers for the hidden names. The seam that says so may not name them, so it covers the whole zone. `CutsTest` confirms it: the same backlog and hide, with no wildcard, cause no miss.

The judge excuses a miss only if all of these hold. The name is in that zone, and the wildcard was there during a hide. The island had not yet shown that version. And a version that it may then have had denies the name, or answers it by a wildcard in a whole copy.
Excusing the zone for a minute, as other orders do, would have hidden a lost name. Two forgeries hold the edges: a name that exists, and a denial after the replica has caught up.

An independent check asked the excuse about six names at three islands, every 2 s of a record, and found it otherwise as strict. It has one slack: it begins at the hide, and not when the news can have arrived.
In that record it excused one miss. Two others stayed faults, and were the known bug of a first copy that a hub had kept.
