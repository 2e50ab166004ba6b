# A lone message is one bundle

## The problem

On a link that lost nothing, one miss sent 283 bundles out and 510 back, where the requirements allow one request bundle.
Each request and reply was followed by 192 repairs, spare repair treated it as five packets, and each report went four times or more.

[Two earlier notes](bugs/quiet_link_cost.md) showed that no sender can do with 32 datagrams and also outlive a burst of 50. That is true, but the burst was the fault.
The emulator counted it in datagrams, so on a quiet link no wait ended it. A radio's fade lasts a length of time: 50 full datagrams are 0.3 s at 2 Mbit/s.
The emulator now has fades as well. Backlogs are still tested against bursts, which at full rate are the same thing.

## The rule

A packet is *lone* if fewer than four wait behind it, and fewer than eight left in the last 4 s. It goes in a session of its own that no code covers.
The very same bundle leaves again at the ages 1, 2, 3, 4.5, 6.75 s and so on, until it is reported. Everything else is coded as before.

## Schedules

The method is `LoneStudy`: one request of 60 bytes and its reply on 2 Mbit/s, in simulated time, with 100 seeds a case. Commit `5b60fbe0` has every schedule of copies
(`-Dlone.first`, `-Dlone.growth`, `-Dlone.reports`), and `9da290f8` the 192 repairs. Datagrams and bytes are of both directions, with reports and acknowledgements.
Delays are the request's, beyond the light time, and include a poll of 0.1 s. Fades take a fifth of the time each way. [All figures](lone-messages.csv).

![Delay against bytes for each schedule](lone-messages.png)

| schedule | no loss, 5 s: datagrams, kB | no loss, 22 minutes | fades of 0.3 s at 5 s: mean, worst s | fades of 10 s at 22 minutes | fades of 2 minutes |
|---|---|---|---|---|---|
| 192 repairs and spare repair | 504, 97 | 860, 162 | 0.12, 0.86 | 1.7, 23 | 26, 342 |
| from 0.3 s, by half | 33, 5.1 | 61, 10.9 | 0.14, 0.96 | 1.8, 23 | 30, 395 |
| **from 1 s, by half** | 27, 3.8 | 55, 9.6 | 0.32, 3.1 | 1.9, 23 | 31, 389 |
| from 2 s, by half | 25, 3.4 | 53, 9.2 | 0.58, 6.1 | 2.1, 30 | 30, 346 |
| from 1 s, doubling | 25, 3.4 | 41, 6.7 | 0.33, 4.1 | 2.2, 32 | 35, 512 |
| from 2 s, fourfold | 21, 2.6 | 29, 4.3 | 0.79, 15 | 4.9, 128 | 58, 2,048 |

Growth by half keeps the promise of spare repair, that a cut costs at most 1.5 times its length. Starting at 2 s would break the older tests' limit, that a request which meets
a short loss is there within 2 s, so there is one more copy at 1 s. Starting at 0.3 s gives nearly the old delay, for three more datagrams each way. It lost because a miss on real processes then
had only two to spare under its limit of 32. That was before [heartbeats became pulses](pulses.md), so it is worth another look.

On real processes at 5 s each way, a miss adds 23 datagrams out and 30 back with copies alone, and 15 and 16 with pulses too.

## The wrong guess: one report is enough

A report is one datagram too. If it is lost, the sender learns nothing until its wait is over, and then sends a second bundle and takes the neighbour for silent.
A copy cannot ask for the report again, since on a long hop every copy leaves before any report could be back. Runs of 100 in which some packet went as a second bundle:

| reports | datagrams at no loss, 5 s | 5% random loss, 5 s | fades of 0.3 s, 5 s | fades of 10 s, 22 minutes |
|---|---|---|---|---|
| the old repeats | 504 | 0 | 0 | 29 |
| one | 21 | 9 | 37 | 52 |
| **three** | 27 | 0 | 6 | 36 |

So a long hop sends the report three times, a second or a 256th of the round trip apart, which is within the sender's margin. A short hop reports once, and a copy asks again.
Acknowledgements get two copies, since a later one makes up for them.

## What it gives up

- **A link that really loses by count.** There a burst of 50 takes all copies, and costs one round trip or several. The old tests of that are replaced by `FadeTest`, with fades from 0.3 s to an hour.
- **A single loss costs a second,** where it cost milliseconds. On a hop of under 0.9 s of round trip, it costs that round trip and 0.1 s.
- **Thin links.** After its first copy, a message for which no host waits keeps to a 200th of the link. At 9.6 kbit/s its copies are about 50 s apart at first.
- **A cliff.** The ninth packet in 4 s is coded, and a request among them still has its 192 repairs.

## Backlogs

They keep their spare repair. Only their first five seconds changed: a sender used to add ordinary repair until it had had spare repair from the neighbour, which a quiet neighbour would now never send.
Every neighbour on this version of the links reads it, so that wait is gone. `bench/cuts`, three seeds, median seconds and MB with spare repair:

| case | before | after |
|---|---|---|
| cut of 1 s | 67, 193 | 66, 193 |
| 6 s | 79, 223 | 78, 225 |
| 30 s | 120, 303 | 119, 305 |
| 60 s | 145, 360 | 144, 355 |
| 10 minutes | 836, 380 | 838, 380 |
| a minute late | 171, 374 | 172, 375 |
| short contacts | 7,217, 26 | 7,218, 25 |
| no way back | 120, 250 | 121, 247 |
| a failover | 129, 311 | 127, 309 |

All 27 runs met the target of 1.5 times the earliest, before and after.

## A side effect

`LossyLinkTest` wants the alarm `link-lossy` gone 120 s after the loss has fallen to 15%, and failed once the draws had shifted. That limit had held by luck: over 16 seeds the alarm took 100 to 130 s before these changes, and 90 to 140 s after.
It now clears once 48 more packets have arrived than were lost, not 64, which takes 70 to 110 s.

## A miss beside a backlog

A request was not lone while bulk waited behind it, so it was coded, and got the tail of a whole flow. It overtakes bulk, and is now judged only among its own kind.
In `CleanHopTest` it took 196 datagrams at 5 light seconds and 217 at 22 minutes. It now takes at most 12 and 24. More than eight in 4 s still share a code and its tail.
