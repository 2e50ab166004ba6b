# A local zone denied a zone below it

Found by the independent check of zones and names, on real processes, with the script `local_zone_denies_zone_below.py`.

**Cause.** Only a site followed the list of the island that holds the name.

**Fix.** Every island follows it, and denies nothing until it comes.

**Test.** `ShiftingCutsTest`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
