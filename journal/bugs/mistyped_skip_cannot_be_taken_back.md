# A mistyped skip could not be taken back

The independent check of the members' fixes found it. It has no script.

**Cause.** In 0.5.0 a second order replaced the first. Since [orders add up](skip_loses_later_updates.md), a wrong one stayed, and could cost a sound entry.

**Fix.** `skip --cancel` takes an order back, unless the log has votes on its entry. Letting the latest order win again would bring back the earlier bug.

**Test.** `SkipTest.aMistypedOrderCanBeTakenBackUntilTheIslandVotes`.

## What an independent check then tried

An independent check cancelled a forced order on data of 0.5.0, and the start kept every update. A second cancel, and positions with no order, are refused. With the position 9223372036854775807 the command had not ended after two minutes.
