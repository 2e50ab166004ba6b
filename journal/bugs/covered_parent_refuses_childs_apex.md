# A covered parent refused its child's apex

Found by the independent check of zones and names, on real processes, with the script `covered_parent_refuses_childs_apex.py`.

**Cause.** Discarding the parent's section ended the ticket, though the child's awaited its seal.

**Fix.** The discarded section counts as one of the two answers.

**Test.** `CutsTest.anApexBelowACoveredZoneWaitsForItsOwnZone`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
