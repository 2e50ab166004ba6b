# The worst-day benchmark

## Checking every answer without slowing the load

The choices were to log replies and check them afterwards, to check a sample, or to check each as it
arrives. A million replies a second for minutes is too much to log, and a sample would miss the one
half-applied serial that matters. So the generator holds a model in which every record has the span
of serials in which it exists, and so has every name, empty non-terminals included.

At full size against NSD, `perf` put 69% of the generator's time in the kernel and 22% in walking the
model. Prefetching across each batch of replies took the walk to 15%. The first attempt seemed to do
little, because GCC had removed the function that only prefetched. Huge pages for the model showed no
gain and were dropped. One thread sent and checked 196,000 lookups a second; twelve reached 998,000
against an 18-worker NSD on a machine that was busy with other work. Sending with UDP segmentation
would cut the kernel's share, but a server could receive such trains more cheaply than real traffic.

The model agreed with Knot and NSD on every answer at full size, before and after their transfer.

## The client forgets

A client that remembered a dead node would hide it after one timeout. Ours picks at random every time,
so a third of all lookups wait 20 ms for as long as a node is dead. That puts a floor of 20 ms under
p99, and is why the survivors' p99 is reported too. Each lookup also has its own order of retries:
always trying the next node would give one survivor two thirds of the load.

## Two passes at speed 1

Earth's sending and Tharsis's receiving are 22 minutes apart, and both must run in real time. The
benchmark runs one, skips the silence, and runs the other. A stall is never skipped over quietly: it
ends the load and is reported as a round trip.

## Knot pins itself

The first comparison gave three Knots 167,000 lookups a second on six cores, against NSD's 806,000.
CPU time showed only two cores busy: Knot binds its workers to the machine's first processors,
whatever `taskset` gave it, so all three shared two. The harness now moves its threads back, and at
full size the two peers are level (99,000 and 108,000 a core-second).

## An idle link is not silent

The first run waited 5 minutes to skip, although the backlog had left in 3 s. The link trickles spare
repair at 0.2% of its rate, 500 bytes a second, which was exactly the guessed limit of "idle". Idle now
means under 1% of the rate over a whole period, on each link.

## The first full-size pass

Commit ec14c93, at 20,000 lookups a second, on a 32-core machine with a load of 15 to 25 from other
work (the generator sent 0.7% of its lookups late): worst-window p99 43 ms, p99.9 56 ms, survivors' p99
19 ms, longest silence 32 ms. None of 1,719,346 lookups was unanswered, wrong or older, and all 20,226
tickets were answered once. Catch-up took 67.9 s and 17.3 MB from Earth. A node peaked at 578 MiB and
ended at 430 MiB. The killed node needed 22.9 s to rejoin.

## Runs that seemed stuck before the inbox check

Three full runs in a row were stopped while they waited for the tickets' replies. Nothing was stuck, and the check itself
takes about 14 s. The harness skipped from 2,100 to 2,779 s, over the arrival of the backlog's receipts at Earth. Earth's
timers fired before the emulator had delivered them, and it sent all 17 MB again: 34.7 MB on its link. The harness then waited
in silence for both hops to fall idle, 70 s each. Left alone, that run passed, with 20,226 tickets. Skips now cross each
multiple of the light time in steps of 20 s (`c3f7d84`).

## The generator stalled itself

At 20,000 lookups a second the survivors' p99 stayed at 4 to 5 ms, whatever was done to the collector or to priorities. It was as high
before first light as in the drain, and 2.4 ms at a quarter of the size. And a generator with a core of its own still sent 900 to 4,000 lookups
over 5 ms late, which no server can cause.

| guess | test | result |
|---|---|---|
| the host takes the core away | a bare loop for 10 s, twice | no gap over 2 ms |
| first touches of the generator's tables | touch them before the start | 2,772 lapses, and a p99 of 5.2 ms |
| the model | count each name's edits | some names have over 10,000, and judging an answer walked all of them |

A name's history is now cut into eras of 32 changes. The same product then had no lapse, and a p99 of 2.7 ms. At 440,000 a second the old generator
had sent 943,000 lookups late; at 484,000 the new one sent 202. **This changes the method, not the product**, and applies to the peers too.
Every earlier latency and worst-day rate at full size includes these stalls. The count of lapses had said so all along, and was put down to busy neighbours.

The searches with the old generator, on `e790237`, gave Interisland 400,000, NSD 220,000 and Knot 198,000. With its tables touched first, NSD had 182,000.
