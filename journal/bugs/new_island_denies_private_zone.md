# A new island denied a private zone

Found by the independent check of zones and names, on real processes, with the script `new_island_denies_private_zone.py`.

**Cause.** The built-in zone stood in before the first list.

**Fix.** It denies nothing until then.

**Test.** `CutsTest.aPrivateNameMissesUntilTheRootsListHasComeAndIsNotAskedFor`.

**Cost.** See [the rule](../cuts.md#cost).
