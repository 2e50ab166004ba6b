# The switch from 0.4 skipped serials of a followed zone

Script: `switch_skips_serials_of_followed_zone`. Found by the independent check of recovery.

**How it showed.** The serials that the primary made during the switch arrived as one step.

**Cause.** The switch has every followed zone compared whole, as a restore does, and that took only an AXFR.

**Fix and cost.** As for [a new key](new_primary_key_skips_serials.md).

**Test.** `EverySerialTest.afterARestoreOrASwitch`.

## What an independent check then tried

An independent check made five serials at a primary just before a switch from 0.5.0, and each was taken. It did not try the switch from 0.4.
Nothing needed changing.
