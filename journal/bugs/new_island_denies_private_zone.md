# A new island denied a private zone

Found by the independent check of zones and names, on real processes, with the script `new_island_denies_private_zone.py`.

**Cause.** The built-in zone stood in before the first list.

**Fix.** It denies nothing until then.

**Test.** `CutsTest.aPrivateNameMissesUntilTheRootsListHasComeAndIsNotAskedFor`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check upgraded an island from 0.5.0 during an outage, while its neighbour held the root. The island had that list already, and went on denying absent private names and answering `localhost.` and its local zone.
