# A clock that was wrong for 25 seconds ended pending tickets as refused

Script: `clock_step_refuses_pending_ticket`. Found by the independent check of the record. Version 0.3.0 has it too.

**How it showed.** A way out's resolver was down for 40 s, and its clock stepped three days forward and back. A new name's ticket was answered `refused`, for good.

**Cause.** `Fetcher` timed a new name's failures in mission time, though giving the name up cannot be undone.

**Fix.** They are timed in elapsed time. From format 4 the name's row keeps the start, so a new leader carries the count on.

**The same mistake elsewhere.** The new origin of a moving zone ended its ten minutes' wait by mission time, so a step forward ended it at once. It now waits ten minutes of elapsed time as well (`Successions`).

**Test.** `ClockAtWayOutTest.clocksThatAreAheadGiveUpNoName` and `ClockInMoveTest.aStepForwardDoesNotEndTheWaitForAZoneThatWasRemoved`. Both fail without the fix.

**Cost.** Two stored fields in format 4. For a name that began to fail before format 4, each new leader counts from the start, so its tickets may end later. Time for which the whole island was down counts towards neither wait.

**An independent check of the fix reports:** "The script passes, and pending tickets were answered after four power cuts of an island in mid-upgrade. The change to Successions was only read."
