# Capped leaps gave an added zone its old serials again

Script: `capped_leaps_lower_serial_of_added_zone`. Found by the check of other checks' suspicions.

**How it showed.** An island's leaps added up to 2,000 million. A zone that was added after a backup, and again after its restore, got the same first serial both times.

**Cause.** `Endings.numbering` capped the sum of all leaps, so a further restore added nothing.

**Fix.** From format 4 the sum counts in full. Once it reaches half the range, no serial is newer than all that may have been shown, so `zone add` refuses and asks for `--keep-serial`.

**Test.** `RestorationTest.anAddedZoneLeapsAtEveryRestoreUntilNoSerialIsSafe`, which covers format 3 too. Without the fix the first serial is 2,000,000,001 and not 2,100,000,001.

**Cost.** After some 21 restores, or two rebuildings and two restores, every new zone needs `--keep-serial`.

**What was left.** `resolver add` was not refused, until [that was mended](resolver-past-the-leaps.md).

## What the independent checks tried

The independent check added zones after each of four restores, and the first serial rose each time until the leaps passed half the range. Then `zone add` refused, `--keep-serial` worked, and that zone could be removed and added again plainly. It did not try `resolver add`.

The independent check read the change and saw no defect. It ran nothing for it.
