# An old waiver lets a later gap through

Found by the second reading of the guard against skips, in a unit test. **Open.** Version 0.7 took every such copy.

**How it shows.** An island is dismissed, or removed and added again, and catches up from the history. Later a move loses its tail. The island takes the full copy, skips serials, and raises no alarm.

**Cause.** A waiver lasts until the zone's next copy, and this one needed none.

**Plan.** If the replica has moved on since the waiver, take the copy under `serials-skipped`. Nothing was tried.

**Test.** `SkipGuardTest.aDismissalThatLeftNoGapAllowsNoLaterOne` is expected to fail.
