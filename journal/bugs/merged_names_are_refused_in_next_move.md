# Merged names were refused in the next move

Found by the independent check of zones and names, on real processes, with the script `merged_names_are_refused_in_next_move.py`.

**Cause.** Their suffix kept a deed of its own, which went with no promise and hid the awaited zone above.

**Fix.** That deed promises the names, the zone above ends its wait, and an awaited zone reaches past its holder's inner deeds.

**Test.** `CutsTest.mergedNamesMissWhileTheZoneThatTookThemMoves`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
