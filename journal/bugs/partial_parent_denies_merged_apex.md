# A partial parent denied a merged apex

Found by the independent check of zones and names, on real processes, with the script `partial_parent_denies_merged_apex.py`.

**Cause.** It held an old verdict on the apex, and counted as never behind.

**Fix.** Remnants wait for partial parents too.

**Test.** `ShiftingCutsTest`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
