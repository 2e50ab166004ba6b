# `override set` touched the zone table from its HTTP thread

Script: `override_races_with_state`. Found by the review of the code.

**How it showed.** With updates and override orders at once, orders failed with 500, log entries failed and were skipped, and acknowledged names got NXDOMAIN.

**Cause.** The route asked the zone table's editor for a snapshot. That looks like a read, but it builds the next snapshot, so two threads changed the editor at once.
Only a comment said which thread owns it.

**Fix.** The route reads on the state loop. And the rule is now checked, in production too: `Loop.requireTurn` throws outside the loop's tasks.
A started gateway calls it before each use of the zone table, each write to the replicated store, and each reading of the entry being applied.
Single rows of the store may still be read anywhere, as the ticket issuer needs.

The simulation runs all loops on one thread, so its loops check which of them is running. That covers the timers and callbacks.
It at once failed 32 of 40 seeds: `Timekeeper.reportIfDue`, which any thread may call, read the newest view from a plain field.
A view is immutable, so this could only read an old one. The field is now volatile, and open to any thread.
The routes were read one by one. The list of primaries joined a snapshot with rows that it read later on its own thread, and now reads both on the loop.

**Tests.** `ConfinementTest` and `SwappableStoreTest.onlyItsLoopWrites` try the check. `OrdersIT.anOverrideIsSetWithoutTouchingTheStateFromItsCall`
needs no race: with the check and the old route, its one order got 500.

**Cost.** One comparison of threads for each such call, which was not measured. Setting an override takes one more barrier and round of the fence.

## What the independent checks tried

The independent check made about 1,500 calls, with nearly every route, at leaders and followers of two islands under a stream of updates, and added transfers, NOTIFY and a zone's move. None got a 5xx, and no log showed a touch from outside the loop. `adopt`, `serve-stale`, `rewind` and `refill --retry` were tried only as far as their refusals, no followed zone was copied, and no member was added.
