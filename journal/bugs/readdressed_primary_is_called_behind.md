# A sound primary at a new address was called behind

Script: `readdressed_primary_is_called_behind`. Found by the independent check of [the fix before it](sound_primary_is_called_behind.md).

**How it showed.** BIND had left a change of case out of an IXFR. The operator gave another address of the same server, `primary-behind` was raised, and the zone went stale.

**Cause.** Only the regular comparison let a difference in TTLs or case pass.

**Fix.** Every comparison lets it pass, unless the primary has been seen to go back.

**Test.** `ChangedSourceTest.norDoesItWhenThePrimaryHasANewAddress`. Without the fix it gets the alarm.

**Cost.** A new primary that differs only in TTLs or case at the same serial is not noticed, and those records keep their old form.

**An independent check reports:** "reran the deleted script with BIND, with no alarm and no stale mark."
