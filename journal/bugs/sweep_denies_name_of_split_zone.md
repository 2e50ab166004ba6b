# A sweep denied names of a zone that was split off

Found by the independent check of zones and names, on real processes, with the script `sweep_denies_name_of_split_zone.py`.

**Cause.** It read each name from the swept zone, without asking for its home.

**Fix.** It drops a name that has left.

**Test.** `CutsTest.aSweepDoesNotDenyANameThatWasSplitOff`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
