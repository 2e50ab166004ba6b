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

**A ticket behind its name.** After a power cut of Tharsis, a lookup of a name gave NXDOMAIN, and 2.2 s later its
ticket still gave 202. A reply makes the name visible at once, but tickets are answered by later log entries, 256 at
a time. No serial went back, so the rule could have been dropped. It was kept, because a holder should not wait
behind a blackout's millions of other tickets: a fetch now answers its ticket ahead of its turn. Showing the answer
without a log entry was rejected, as the inbox would then lack a ticket that had given 200. The runs above all came
before this change; `TicketsTest` covers it.

**A node that answers is not yet a spare.** With warm nodes, the others' silence was mostly 20 to 45 ms on the eight
machines. Six faults gave 188 to 1,607 ms, all within about a minute of a survivor's start. The likely cause, not
proved: a cold JVM on one effective core applies the log little faster than it grows. Such a node answers by passing
queries to a peer, and so looks sound; but when one of the other two is struck, the island has to wait for it. In
steady state the gateway had 50 to 70% of a core there, a third of it in the state loop, and 4 to 30% went to the
optimising compiler. [Silence after a fault](failover.md) follows this up, and the silence of up to 477 ms when the
origin's leader died during a huge transaction.

**Two of three.** After a power cut of all of Tharsis, two nodes were started. They saved updates 19 s after the cut,
before the third was started.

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
