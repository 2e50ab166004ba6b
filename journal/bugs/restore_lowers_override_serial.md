# A restore lowered the overrides' serial

Script: `restore_lowers_override_serial`. Found by the check of the operator's tools.

**How it showed.** 2,000 overrides were set after a backup. Once that was restored, `override.invalid.` had an older serial.

**Cause.** The serial was the time in seconds, or else rose by one, so more than one change a second carried it ahead of the clock. A restore only set it to the time again.

**Fix.** `Restoration` adds its leap, as for the other zones. The backup may have no overrides at all, so from format 4 the very first serial is raised by the sum of the island's leaps.

**Test.** `RestorationTest.theOverridesSerialPassesThoseThatWereLost`, with and without an override in the backup. Without the fix the serial went from 50 to 3, and from 49 to 2.

**Cost.** After a restore the serial no longer reads as a time.

**Way not taken.** Adding the sum of the leaps to the clock at every change is one rule, but an island with large old leaps would jump by half the range at its upgrade.

## What the independent checks tried

The independent check restored one backup twice, removed and set an override, and took the leaps past half the range. It also set one on a restored, half-upgraded island. The serial rose each time, and both versions gave the same one.
