# The pace of the slowest gateway

## The problem

Local lookups were refused with no fault, at half the capacity or less. It took three things: a gateway's state loop trailed its peers, a client awaited a view, and the peers then waited only 20 ms.
The slow gateway was then behind by all of its lag. It can pass 10,000 to 25,000 lookups a second to a peer, and passing takes a fifth of its core, so it fell further behind. [The overload of 0.7](overload-of-0.7.md) has the first measurements.

Nothing paced the log by that gateway either. A drain went at the leader's pace, and tickets at a majority's.

[The runs on an idle machine](figures-of-0.8.md#at-the-limits-of-load-and-size) are apart. Every figure here is from three gateways of one core, on eight cores of a busy Xeon guest, in single runs. We logged each entry's lag and time at each gateway, each fold, and each thread's CPU and wait for a core.

## Where the time went

| % of the core, at the slowest gateway | lookups' threads | state loop | tickets | passing | optimising compiler | the state loop's wait for the core |
|---|---|---|---|---|---|---|
| a drain, 100,000 lookups a second, level | 47 | 23 | | 0 | 8 | 76 |
| the same, left behind | 36 | 24 | | 22 | 1 | 73 |
| a flood of 46,000 misses, 69,000 lookups | 40 | 25 | 13 | 5 | 6 | 72 |
| a flood of 123,000 at 256 MiB, 46,000 lookups | 40 | 11 | 29 | 10 | none | 87 |

The core is full, and the state loop gets a tenth to a quarter of it. One command of a drain takes 0.15 to 0.25 s of CPU, and so 0.5 to 1.3 s. So does a fold of 8,192 tickets.
No patience is safe against entries of that length, unless they become shorter and stop piling up. The limit for an update is one entry's time at the slowest gateway.

## What we tried, in order

Each row includes those above it, unless it replaces one.

| step | commit | result |
|---|---|---|
| 0.8 as it was | a9d8a9de7 | Drain: 17% late or refused, and updates took 1.6 to 2.7 s. Flood: 11% refused at one gateway, and half of its HTTP calls. At 256 MiB: updates took up to 11.8 s, and two were refused. |
| An update waits 750 ms. Folds and the drain yield for up to 1 and 0.5 s to a gateway that trails by 250 ms. | 8ed769313 | **Lost.** 2.8% and 9%. A drain's command outlasted both the yield and the patience. |
| Every full fold yields. | a281b3bb2 | **Lost.** An acknowledgement that is 100 ms late makes the whole journal urgent, and an inbox's reader must have all of it folded within 5 s. A deep journal cannot be paced at its exit. |
| Pace the issuing instead: past 6,000 a second, only while under 2,048 await a fold and nobody trails. | c19793b5d | Flood: no refusal for 12 s on end, and updates took 0.7 s. |
| An update waits as long as the peer keeps applying, up to 3 s. | 73f298f70 | The drain still left a gateway 4 s behind. |
| The drain yields for up to 3 s a command, and then takes one segment in each, and not three. | 30f94bcea | Drain: no refusal at 100,000 or 250,000 a second. The slowest gateway was often idle. |
| Half a second of slack, and not a quarter. | d951725dd | The scripts of the drain and of TCP passed. At 256 MiB, 37 updates of 253 failed, which was worse than before. |
| The allowance halves in a lasting flood, to 750 a second. | f163784e9 | At 256 MiB it was no better. Batches of a few tickets every 6 ms cost 15% of the core in syncs, and the peers folded the slow gateway's batches a second time. |
| A held flood is issued every 48 ms. A peer folds for an issuer only if that has folded nothing for 5 s. | 0f90fbafc | The ticket loop fell from 25 to 13% of the core. But six folds of 3,500 tickets were still under way or waiting, and lags reached 3 s. |
| A fold holds what the last one would have taken in 200 ms. | 70589ff19 | At 256 MiB, lags stayed near 1 s, and no update took over 1.8 s. |
| Trailing is judged by log entries, and not by views. | cf6a08a5d | Found by the new test, and not by a script: folds make no view, so only the scripts' own updates had shown who trailed. |

## The design

`Patience` holds the rule. The offer waits for a peer that lags by under 3 s, while it answers pings and has applied something in the last 1.5 s. `Fence.isAnyTrailing` says whether any member lacks an entry that another applied half a second ago.
A drain and a flood of tickets (`TicketPace`) both ask that one question.

Each gateway tells its peers how far it has applied, in a field of the fence's note that was always 0. So a gateway of 0.7 reads those notes as before.

| other option | verdict |
|---|---|
| Wait only for a gateway that says it has many lookups. | Not built. It keeps today's 20 ms for quiet islands, but it is a second rule, and leaves HTTP lookups late at the slow gateway. |
| Make a view for each fold. | Not built. A flood could then leave a gateway behind though no zone had changed. |
| A floor for each zone. | Not built. The update is behind the drain in the same log, so its own zone's lookups would wait all the same. |
| Leave the queries in the socket until the view comes. | Not built. With lags of a second they are late, whether refused or not. |

## What the independent reading found

It gave one follower syncs of 400 ms, and found three faults in 29392b2b8.

| fault | cause | mend |
|---|---|---|
| A gateway that had stepped back was still waited for. | We read the wrong field of its greeting. Only the fence's side had a test. | `TrailingGatewayTest.nothingWaitsForAGatewayThatStandsAside` |
| No miss was requested for 13 to 22 s. | A leader's tasks yielded too, with no bound, and requests are such a task. | They yield only to a majority, as before. So a long backlog of answers can still leave a gateway behind. |
| The status of a sound gateway said that it did not answer. | It gave the newest view only half a second. | It waits as long as the fence can. |

## What it costs

- An update waits for the slowest gateway, and not for a majority and 20 ms. In a drain or a flood on full cores that is 0.6 to 1.2 s, and at most 3.4 s in these runs. It was as long before at the slow gateway itself.
- If a follower's disk hangs, or only its log is cut off, one update waits 1.5 s, and a drain up to 5 s. If it dies or is paused, one update waits 0.1 s.
- A follower with a slow disk slows updates for the 10 s until it steps back.
- A drain goes at the slowest gateway's pace, so it takes longer on full cores.
- A lone gateway of one core gave 24,000 tickets a second against 31,000, but 27,000 on time at twice that against 24,000. Those were single runs of `bench/miss-load`, side by side, and such runs differ by as much.

## What stands in the way

In the floods, 1 to 15% of local lookups are still late, though none is refused. The cores are full. The optimising compiler gets under a tenth of one, so the state loop runs slow code for a minute.
And the scripts' generator sends a late burst as one segmented datagram, which the kernel steers to the thread for large requests.
