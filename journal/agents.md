# An agent is a queue

## The problem

A hop through another implementation's agent was treated as a wire that loses datagrams. An agent loses little, and stores all that it is given.
Three fault scripts show what followed, on real gateways with a stand-in for ION. "Before" is 0044f628, which already has [lone messages](lone-messages.md). Each figure is one run.

| script | before | after |
|---|---|---|
| `blackout_fills_agent_with_repair`: bundles given to the agent in a minute of blackout, with six misses | 55 | 0 |
| `agent_queue_is_sent_again`: packets sent twice, of 1,130 | 1,143, and 3.1 MB in all | 0, and 1.6 MB |
| `miss_waits_behind_backlog_in_agent`: a miss on a round trip of 4 s | still pending after 90 s | 4 s; 6 s in a later run |

The rules were built together, so none has a figure of its own. The alternatives below were weighed, and not built.

## The design

**A bundle waits here unless leaving gains time** (`AgentWindows`). The contact with an agent is cut down to the part in which the way on is open, plus its last minutes.
That is done where every sender gets its window. So heartbeats, reports, probes and the writing of deltas all stop in a blackout, with no rule of their own.
Short lifetimes would also clear an agent's store, but only after filling it, and they need right clocks.

**The queue is worked out from the plan** (`AgentQueue`). It says when each flight arrives, and so when its report is due. It is not stored: a new leader counts the unconfirmed flights again.
Simply lowering the contact's rate to the narrowest link fails twice. One pacer serves all neighbours behind an agent, so the slowest would slow the rest.
And an orbiter that never sees both sides at once must be filled at the first link's rate.

**Pacing and marks, both.** Bulk keeps one second in the agent, which serves agents that know no classes. A stock for a gap is longer, and there only ION's block 193 lets a reply pass.

**The plan may be wrong,** since others use the agent too. So no flight is overdue while reports on earlier ones keep coming. With a tenth of the planned rate, `AgentTest` sends nothing twice.

**A dead neighbour** would have had its backlog sent again each round trip, and four probes a second. It now gets under 3,000 bundles in the first day.

## What it costs

- **Loss costs round trips.** With 2% lost on each of two links and a minute of light time, coding brought 1 MB in 68 s. That test cannot pass without repair.
  It now runs on clean links, and a second keeps the loss and allows three more round trips. An agent's long links should use LTP.
- An agent is stocked with at most 22 MB for each neighbour. That is a constant, sized for ION's heap, and should become a setting.
- A backlog is encoded when the pass opens, and not during the gap.
- Senders that share an agent do not know of each other's queues.

## A day through ION 4.2.0

Earth is beside ION, and Mars is 22 light minutes behind it, at 2 Mbit/s. ION has the guide's heap. The last three hours of a pass are followed by 16 hours of gap, and three hours of the next pass.
In the gap, Earth takes 300,000 edits and each side misses six names. All ran on one busy machine. Mission time ran at 120 to 600 times real time, and at real speed for the first minute of the pass.
ION's times were scaled alike, and its rate was 120 times the plan's throughout, so ION itself never limited the rate.

| | UDP | STCP |
|---|---|---|
| bundles in ION at the end of the gap | 2 | 0 |
| bundles, and MB from Earth, in the first 55 s of the pass | 3,299; 4.63 | 82; 4.43 |
| packets sent again, all day | 0 | 0 |
| ION's CPU, from the edits until Mars was current | 2.99 s | 0.22 s |
| Mars is current, after the pass opens (the light takes 1,320 s) | 1,751 s | 1,738 s |
| all tickets are answered (a round trip is 2,640 s) | 2,696 s | 2,750 s |

One real second of applying counts as 120 in the last two rows. A run whose misses fell in the pass gave 2.36 and 0.20 s of CPU, and sent nothing again either.
The build before held 3,193 and 5,265 bundles in ION at the end of the gap, in two runs. Its catch-up cannot be compared, since it sends in the gap, at the quickened rate.

Three runs went wrong first.

- ION kept most bundles in limbo. Its ranges began later than its contacts, and it then finds no route. The guide now says so.
- A lab clock that stood still before the start left the islands an hour ahead of it.
- At 120 times real speed the backlog left at 240 Mbit/s, and ION's UDP socket dropped over 5,000 datagrams. Earth sent 12.9 MB, and Mars took five hours.
  STCP was not harmed. **The rate to an agent is not searched for,** so a UDP contact's rate must be one that the agent can read.

### Again, with no CRC on the payload

91ac45b1 ran the same day, once each way. Its bundles have [no CRC on the payload](catch-up-bytes.md#framing), which ION accepts. Neither island had an alarm at any of six looks.

| | UDP | STCP |
|---|---|---|
| bundles in ION at the end of the gap | 0 | 0 |
| bundles, and MB from Earth, in the first 55 s of the pass | 3,144; 4.42 | 78; 4.24 |
| packets sent again, all day | 0 | 0 |
| ION's CPU, from the edits until Mars was current | 2.61 s | 0.16 s |
| Mars is current, after the pass opens | 1,541 s | 1,555 s |
| all tickets are answered | 2,702 s | 2,722 s |

## Invalid bundles, and plans

Deleting expired bundles, as RFC 9171 asks, would let a clock that is 45 days wrong cut a link. An age block avoids that, at about eight bytes on every datagram.
Instead, a neighbour whose bundles have all seemed expired for 10 s is heard again. A long run of bundles that have really expired is thus read, which is harmless, since streams ignore what they have had.

A contact with an unknown node used to refuse an ION plan. It is now left out, so a mistyped number is only a warning. Each unknown node gets one, and `plan replace` still refuses a plan that leaves a party out of reach.

## A way that loses bundles

With no repair, each loss through an agent cost a round trip, however often it had happened before. What filled ION was repair that time earned. So packets now earn repair once reports have shown loss, and a clean way still gets none.

| `AgentTest`: a second backlog of 3 MB, ten light minutes | before | after | bytes against the payload |
|---|---|---|---|
| 1% loss | a round trip more | none | 1.09 |
| 5% | the same | none | 1.15 |

A margin of three standard deviations failed at 1%, where the estimate rests on some 20 losses. It is now five. The first backlog, and a new leader's, still pay the round trip. This ran only against the stand-in.
