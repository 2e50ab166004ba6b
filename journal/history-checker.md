# Checking the promises on real processes

The simulation runs the cores, but not the sockets, threads, RocksDB, the JVM's warm-up or a real power cut. The
history checker covers those. Its figures are in [its page](../docs/history-checker.md#figures).

## Design

**Record, then judge.** The benchmark's generator checks answers as they come, against a list of edits that is fixed
beforehand. Under faults the order of transactions is not known beforehand, and some have no known outcome. So each
carries a mark, acknowledgements and IXFR give the order, and the model applies what the writers sent. The product
supplies no contents to the model. The benchmark's message writer is reused.

**Python was enough.** Four processes sent 20,000 lookups a second at about a quarter of a core each. Judging 6.2
million took 30 s on 8 cores. P2 needs no sort: for each serial, keep its first receipt and the last request that
still got it.

**No retries.** A client that tries another node hides the silence that is to be measured.

## What it found

| run | faults | broken |
|---|---|---|
| one machine, seeds 1 and 5 | 10 and 45 | nothing |
| eight machines, first | 41, with 12 power cuts of a whole island | a ticket pending after its name was answered, twice |
| eight machines, second | 102 | nothing |
| 2.4 million edits, twice | 4 and 16 | nothing |
| eight machines, repeated on 02c45bc | 102 | nothing |
| 2.4 million edits, repeated on 28a0dda | 16 | nothing |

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

## Wrong guesses

- The first huge run made no kill at the replica: it had applied the transaction while the origin was restarting.
  The last link is now held down until the origin's kills are over.
- `--rate 1000` did not make a run light. The writers and HTTP clients kept their pace, and eight JVMs on two cores
  took one to two minutes to recover from a fault. Hence `--slow`, and only the quick compiler in the short run.
- Two forgeries were not caught at first, because one of them changed the clean record that the other began from.

## Tests that had been eased

| test | change | verdict |
|---|---|---|
| `DeliveryTest`, three cases | observed through a ledger listener | Weaker: a listener sees commits, but not what lookups see between them. Two cases now also check after every scheduler step, and the third has its `transactionsBehind` again. |
| `HubTest` | waited 75 s, not 15 s | Needed for the old upstream's release, which now follows a 60 s heartbeat. Confirmations had no such reason, and are checked at 15 s again. |
| `PartialsTest`, idle name | checked the pin on day 31 only | Weaker. It now checks every day: held before day 38, gone after day 45. |
| `PartialsTest`, restored origin | silences the old origin | Sound. The fixture left two origins running, and its post knows no epochs. `PostTest` checks that an older epoch's letters are ignored. |

All passed on the unchanged product once made stricter.
