# A capped leap at `primary remove` repeated serials

Script: `capped_leap_at_primary_remove_repeats_serials`. Found by the independent check of the fixes to followed zones. **Open.**

**How it showed.** An island's leaps added up to over 2,000 million. Clients saw serial 2000000006, and after a restore, `rewind`, `primary remove` and an update they saw 2000000002 (B12, A3).

**Cause.** `DeferredLeaps.takeOver` capped the sum of the leaps at 2,000 million and dropped the rest, so every takeover from one backup landed on the same serial.

A fix that leaps in full, and refuses from 2^31 as `zone add` does, passed the script. It came too late for the full checks, and is not in the project.
