# Slow misses stopped the refreshing of held names

Script: `slow_misses_stop_refreshing`. Found by the check of existing DNS servers.

**How it showed.** One host asked for ten names a second in a dead domain. No held name was looked up again, and a changed address was served as fresh far past the bound.

**Cause.** New names outranked every timer, and filled all 32 places. A look that never began did not count towards the age.

**Fix.** New names and held names have an agenda each, of 32 places. The age now comes from [confirmations](restart_makes_old_outside_names_fresh.md), so a refresh that is starved in any other way shows.

**Test.** `OutsideTest.newNamesThatHangDoNotHoldUpTheHeldOnes`. Without the fix the address stayed the old one.

**Cost.** A resolver may be asked about 64 names at once.

**Way not taken.** A share of the places for timers is not enough. The dead names' retries are timers too, and would fill that share.

**A bug that the fix caused.** `hanging_held_names_delay_the_others`: held names that time out were now kept, and their retries filled the places of the sound ones. Failing names got a third agenda, so a resolver may be asked about 96 names at once (`OutsideTest.heldNamesThatHangDoNotHoldUpTheSoundOnes`).

## What the independent checks tried

The independent check found that slow new names no longer held up a refresh. Three hundred held names that timed out did, and went on doing so, since they were no longer dropped (`hanging_held_names_delay_the_others`).

**A gap in that repair.** `hanging_names_keep_sound_ones_stale`: a name that had a time of its own still counted for the zone, from its last retry, so slow retries kept the sound names stale. It no longer counts (`OutsideTest.aNameWithATimeOfItsOwnAgesNoOtherWhileItsRetryHangs`).

The independent check of the repair saw the sound name's new address come within a second. But the name stayed marked as stale while a round of the hanging retries took longer than the bound (`hanging_names_keep_sound_ones_stale`).

The independent check of that change ran both `hanging_names_keep_sound_ones_stale` and `failing_outside_name_is_dropped`, which passed. In 20 simulated runs of 60 random steps (names and single types that failed, hung and recovered, restarts, and a repeated `resolver add`), no answer that was older than the bound was given as fresh.
