# Following the link that is there

## The rate

A modem that had fallen back from 2 Mbit/s to 64 kbit/s was offered 1,416 kB for a change of 242. The trouble is that a sender cannot tell a full link from a noisy one by the loss, and on a noisy one slowing down only loses time.

| sign of a full link | why not |
|---|---|
| any loss, as in TCP | 5% of random loss would cost most of the link. |
| a growing delay | A policer has no queue, and a full queue has stopped growing. |
| gaps between arrivals | The socket is read in batches of up to 60 ms. |
| **send less, and see whether the loss falls** | Chosen, and the only one built. It needs no queue and no exact clock. |

A report now says which symbol came last, and when. Four samples in a row must be bad, since a burst or a cut spoils one or two. A long hop tries the lower rate for only 128 packets or 3 s, and does not keep to it while it awaits the verdict.

That alone is too late for a small change, which has left before the first report. So a short hop halves its rate for every 16 packets by which it outruns its reports, until it has measured.

| `RealLinkTest`, planned at 2 Mbit/s, first version | time against the least | bytes against the payload |
|---|---|---|
| 1 Mbit/s | 1.05 | 1.11 |
| 64 kbit/s | 1.07 | 1.17 |
| 9.6 kbit/s | 1.08 | 1.53 |
| 256 kbit/s, 5 s away | 1.04 | 1.47 |
| full rate with random loss of 10, 30, 50% | 1.00, 1.01, 1.05 | |
| 30% in bursts of 10 | 1.08 | |

On real processes the modem above is offered 390 and 411 kB in two runs, and the change is there in 32 s.

**Wrong guesses.** The wary start first allowed 32 packets at any rate, and a link of 1 Gbit/s carried a quarter of what it could in its first second. It now allows 0.2 s of the plan.
The test first allowed 1.5 times the payload, which 9.6 kbit/s missed at 1.52. The waste comes before the first verdict, whatever the payload, so the test now bounds the two apart.
The wary start also took every missing report for a full link. A wiped relay whose plan has run out cannot report until it has the whole new plan, so a link of 64 kbit/s fell to 16, and the relay counted as silent with a third of its 90 packets unsent (`LostStateTest`).
That plan now lowers no rate between a neighbour's answer to a probe and its first report.

**What it costs.** A real rate within a fifth of the plan's passes for loss. Each step on a long hop takes a round trip, and a new leader starts again.

## The packet's size

A tunnel that dropped datagrams over 1,420 bytes stopped a feed for good. Packets are sealed at their source, so a hop cannot cut them anew, and smaller packets everywhere would tax every link. So the hop sends the bundle as BPv7 fragments.
Only their number matters, which leaves four sizes to try. The data is the probe: a large packet that is lost twice while the neighbour answers steps down. A wrong step costs 6%, and a padded probe takes it back after 16 packets.
The change now arrives in 17 s; it took 34 while each loss waited for a further answer.

**Wrong guesses.** Only packets over the next size counted as large. The simulation drew a path of 675 bytes, where a packet of 600 was lost for ever. And the pacer forgave any debt over one full datagram, so eight fragments overran the modem.
Seed 300 drew a small path to an island whose plan had run out. It could report nothing until the new plan came, which did not fit, so an answer to a probe now counts too.
In seed 404 the packets that were too large passed for a full link, and the rate fell to its floor of 1,200 bit/s, where one trial takes twenty minutes. The rate is now found anew when the size falls.
In seed 515 the halves of large packets passed, and so vouched for a middling one that went whole and did not. In 568 and 569 a clock that had been ahead made every later loss look old.

Seed 820200 drew a small path to a far relay whose plan had run out. Only a near neighbour is invited to answer outside its plan, so nothing could be learnt, and the new plan never fitted.
Half of the notices to a silent neighbour now go at a size drawn at random. Sending all at 256 bytes would need eight datagrams in a row to pass, and a fixed cycle could keep in step with the plan's pieces.

One case is left. Simulated seed 20002155 drew a path of 721 bytes with 22% loss in bursts, and fades. Two losses in a row then pass for a small path, and the probes that take a step back grow rare. The hop ended at 256 bytes with half its packets lost, and a ticket was late. `RealLinkTest` shows the smallest size in 28 minutes of 120, and is expected to fail.

## Both at once

Seed 820079 drew a path of 659 bytes, on a modem with 55% of the plan's rate. A full modem then drops a fragment of nearly every bundle. Hardly a packet was reported, so there was nothing to find the rate from, and 3% of what left arrived.
While bundles are split, a small mark now follows every fourth packet, and the neighbour answers with its count of bytes, fragments included. The search itself is unchanged.

The table gives the time for 1 MB over a link planned at 27 kbit/s, against the least that its rate and its loss of whole packets allow. Each cell has four seeds, at speeds 1 and 20. Runs were stopped after six hours.

| real rate | loss | by reports | by counts |
|---|---|---|---|
| 15 kbit/s | 0 | 2.4 to 6.0 | 1.3 to 1.4 |
| 15 | 14% | 4.7 to over 20 | 1.3 to 1.7 |
| 15 | 24% | 6.7 to over 14 | 1.5 to 2.1 |
| 9 | 0 | 1.3 to over 19 | 1.2 to 1.3 |
| 9 | 24% | 5.7 to over 8 | 1.6 to 3.6 |
| 27 | 0 | 1.2 to 1.3 | 1.3 to 1.5 |

The last row is the cost. A lost fragment still costs its whole bundle.

## NAT

Behind a NAT, changes resumed 451 s after a cut, since only the far side could reopen the way and it had nothing to say.

| keepalive every 25 s | MB a day beside two feeds' 0.78 |
|---|---|
| an authentic probe, 89 bytes | 0.51, by arithmetic |
| **four zero bytes** | 0.18 |

Zeros cannot announce a new address, so a party that has heard nothing for 70 s sends probes. Changes resumed after 8 and 26 s in two runs, and at 2.4 kbit/s after 29 and 6 s, for cuts of 20 and 100 s.
There the wait for one report is five minutes, so a short hop that answers nothing for 18 s and four packets' time now counts as silent.

## Spare repair in fragments

A simulated link stood still for half an hour. Its modem had a third of the plan's rate, and dropped full datagrams. Spare repair filled it at the plan's rate, so next to no bundle came with both of its fragments. The rate was never found, as only new packets counted as a flow, and the few that were sent again in each round trip made no sample.

Spare repair now counts as a flow while bundles are split. In 30 seeds with a backlog of 60 kB on that link, the slowest took 195 s in place of 1,782 s, and the median 142 s in place of 173 s. Whole bundles were left as they are: a third of them get through, and each one helps. `ThinSiteTest` has seven of the seeds.
