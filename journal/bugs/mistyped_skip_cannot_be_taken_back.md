# A mistyped skip could not be taken back

The independent check of the members' fixes found it. It has no script.

**Cause.** In 0.5.0 a second order replaced the first. Since [orders add up](skip_loses_later_updates.md), a wrong one stayed, and could cost a sound entry.

**Fix.** `skip --cancel` takes an order back, unless the log has votes on its entry. Letting the latest order win again would bring back the earlier bug.

**Test.** `SkipTest.aMistypedOrderCanBeTakenBackUntilTheIslandVotes`.
