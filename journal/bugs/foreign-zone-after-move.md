# Changes that cross a move raise a false `foreign-zone`

Found by the simulation, seed 601353 at commit 00babdba.

**How it shows.** A zone moves away and back, and its first island has preloaded 1,200 names under its wildcard. That island raises `foreign-zone` against the last origin, though both agree on the suffixes. The alarm fades after ten minutes, and no answer is wrong.

**Cause.** `ReplyReader.disown` excuses records from an island that has lost the zone only if that island has answered a name before. A trace shows changes arriving after the move while that count was still zero. It is zero while the first answers are on their way in late replies, which a change can overtake. That gives the same alarm in the test; whether it is what happened in the seed was not traced.

**Fix.** Each reply says how many late replies its origin has written. If there is one, the origin counts as having answered. A request that is answered from a zone that is not its own here raises the alarm as before. It costs nothing.

**Test.** `BusyMoveTest.norDoesOneThatOvertakesTheFirstAnswers`, which failed before the fix. `aChangeThatCrossesTheMoveRaisesNoAlarm` lets the answers arrive first, and passes.

**Attempts that did not show it.** One preloaded name that changes each second while the zone moves, and the same across a second move.

**An independent check of the fix reports:** "The fix causes a new false alarm, when an origin's first ordinary answer crosses a move (a find). The overtaking change that it was meant for did not show on separate processes before the fix."
