# A private zone was denied while its suffix moved

Found by the independent check of zones and names, on real processes, with the script `private_zone_is_denied_while_its_suffix_moves.py`.

**Cause.** The built-in zone stood in under an awaited claim.

**Fix.** It denies nothing there.

**Test.** `CutsTest.aMovingSuffixKeepsTheZonesBelowBuiltInAndLocalOnes`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
