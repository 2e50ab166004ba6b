# A local zone denied a moving zone below it

Found by the independent check of zones and names, on real processes, with the script `local_zone_denies_moving_zone_below.py`.

**Cause.** The only awaited claim lay above the local zone.

**Fix.** A local zone denies nothing under an awaited claim.

**Test.** `CutsTest.aMovingSuffixKeepsTheZonesBelowBuiltInAndLocalOnes`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
