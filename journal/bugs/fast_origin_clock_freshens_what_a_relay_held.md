# A fast clock at the origin hid the time that a change spent at a relay

Script: `fast_origin_clock_freshens_what_a_relay_held`. Found by the record that was judged against every promise. **Fixed**, since 0.5 also for [waits that the plan does not show](../ages-without-clocks.md).

**How it showed.** Earth's clock is a day ahead. Its zone has a staleness bound of an hour, and Tharsis holds it whole. Earth hands an update to the orbiter, its link goes down, and it changes the name again. Twenty hours later the orbiter has its planned contact with Tharsis, and passes on what it holds. Tharsis gives the address that was replaced 20 hours ago with an age of seconds, and no stale mark. It raises no alarm about clocks.

**Cause.** A stated time was capped at the arrival less the shortest light time, which leaves out all time in custody.

**Fix.** From format 4 it is also capped at the last moment at which the plan let a message leave and still arrive by then (`Departures`). Leaving later never arrives sooner, so that is a binary search over the routes.
A right clock passes the first probe, and its time stands. So does any time if the plan has no way at all, as when its past contacts were replaced.

**Test.** `ClockTest.anAnswerIsAsOldAsItsPlannedWaitAtARelay`, whole and partial, with a fast clock and a right one. Without the fix the age was two minutes, not 19 hours.

**Cost.** One route lookup for each heartbeat and reply, and about 30 searches where that fails. This was not measured. A message that beats the receiver's plan by over 30 s is taken for older than it is.

**What is open.** If the link is down against the plan, the age is understated by as much as the origin's clock is ahead. To the receiver, a message from a right clock that left just now looks the same.
Only the time that each hop held it could tell them apart, which messages do not carry; that was not tried. Remembering an origin's earlier error would not help where the clock steps during the cut.
No rule at the receiver can mend it. Take a clock that steps an hour ahead and a message that then waits an hour, and a right clock whose message leaves an hour later and does not wait. The same bytes arrive at the same time.
Distrusting a time that lies in the future would catch only an error that is longer than the wait. Counting from the last word of ours that the origin has confirmed would make every zone look two weeks old for a round trip after a blackout.
A fix needs each custodian to add its holding time to a packet, across its own restarts, as BPv7's bundle age block does. That changes every hop's packets and store, and was not built.
`ClockTest.anAnswerIsAsOldAsItsUnplannedWaitAtARelay` shows `fast-clock-in-unplanned-cut`, with a clock 24 hours ahead and a wait of 20. `soItIsIfItsStatedTimeHasPassedWhenItArrives` has it 10 hours ahead.

## Attempts that failed

Both were built as prototypes, run against `ClockTest` and `FastOriginTest`, and taken out.

| rule | what it mended | why it failed |
|---|---|---|
| The receiver takes a time in its future as very old. | The case of 24 hours. | The case of 10 hours stayed. Four cases that pass today failed, in which a fast origin's zone must have its true age. |
| The origin takes off its heartbeat's time whatever its offset has gained and not yet held for a day. | Both cases. | An origin that was really down for three days no longer looked fresh once it was back (`anOriginThatWasDownIsFreshOnceItIsHeard`). By reading, that lasts a day, and a wrong clock is believed again after it. |

No rule at the origin can be whole either: a clock that starts ahead reads the same as an outage. The second rule could be kept to steps that a running leader saw against its monotonic timer.
That was not built. It would miss a clock that starts fast, and would age the zones of an island that was suspended, or whose slow clocks were set right.
So neither end can mend this alone. The holding time at each custodian remains the one known fix, and a relay of 0.3 would not add it.

## What the independent checks tried

The independent check only read this change, and found nothing beyond the limits stated here.
