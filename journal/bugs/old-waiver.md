# An old waiver let a later gap through

Found by the second reading of the guard against skips, in a unit test. Version 0.7 took every such copy.

**How it showed.** An island was dismissed, and caught up from the history. Later a move lost its tail. The island took the full copy, skipped serials, and raised no alarm.

**Cause.** A waiver lasted until the zone's next copy, and this one needed none. The memory of a dismissal by another island had no end either.

**Fix.** A mark has the last time at which the replica was known to be its origin's newest, and an order has its time. An order counts only if it is the later. That holds for every waiver, a restore's and an adoption's too.

The first plan was to end a waiver once the replica had moved on. But transactions can still be on their way when the dismissal comes, and an idle zone never moves on.

**Cost.** A time in each mark. The later gap now stops the zone until `refill`, as any other does.

**Tests.** `SkipGuardTest.aDismissalThatLeftNoGapAllowsNoLaterOne`, which was expected to fail, and `norDoesAnOldOneAtTheTaker`.
