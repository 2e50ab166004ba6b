# A capped leap at `primary remove` repeated serials

Script: `capped_leap_at_primary_remove_repeats_serials`. Found by the independent check of the fixes to followed zones.

**How it showed.** An island's leaps added up to over 2,000 million. Clients saw serial 2000000006, and after a restore, `rewind`, `primary remove` and an update they saw 2000000002 (B12, A3).

**Cause.** `DeferredLeaps.takeOver` capped the sum of the leaps at 2,000 million and dropped the rest, so every takeover from one backup landed on the same serial.

**Fix.** The zone makes all the leaps that it owes. From 2^31 on no leap is safe, and `primary remove` is refused, as `zone add` is. Nothing is owed below format 4.

**Tests.** `TakeoverTest.aFollowedZoneMakesLeapsOfOverTwoThousandMillionInFull` and `aFollowedZoneIsNotTakenOverOnceNoLeapIsSafe`.

**Cost.** Past that sum, taking a zone over needs `primary remove --drop` and `zone add --keep-serial`, and its names miss in between.

**An independent check of the fix reports:** "The script passes. With leaps of 2,200 million the order was refused, the zone went on following, and `--drop` with `zone add --keep-serial` worked."
