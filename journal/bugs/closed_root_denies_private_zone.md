# A closed root denied a private zone

Found by the independent check of zones and names, on real processes, with the script `closed_root_denies_private_zone.py`.

**Cause.** The built-in zone stood in under the one mark for all that is closed.

**Fix.** A mark at a suffix makes its claim uncharted.

**Test.** `CutsTest.aClosedRootKeepsThePrivateZonesBelowIt`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
