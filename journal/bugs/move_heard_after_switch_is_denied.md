# A move that was heard after the switch was denied

Found by the independent check of zones and names, on real processes, with the script `move_heard_after_switch_is_denied.py`.

**Cause.** Its deed has no giver, so no zone was awaited.

**Fix.** Every suffix that is gained from a living island without papers is awaited.

**Test.** `CutsTest.aSuffixThatLeavesALivingIslandWithoutADeedIsAwaited`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
