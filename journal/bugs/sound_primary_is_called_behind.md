# A sound primary was called behind

Script: `sound_primary_is_called_behind`. Found by the independent check of [the fix that caused it](primary-back-between-checks.md).

**How it showed.** The regular comparison raised `primary-behind`, and the zone went stale. BIND had left a change of case out of its IXFR. With NSD, a set had had two TTLs, which the island lowers to one.

**Cause.** The comparison assumed that IXFR and AXFR always lead to the same bytes.

**Fix.** It lets a difference pass that is only in TTLs and in the case of names. A comparison that has a reason, such as an older serial, stays exact.

**Test.** `ChangedSourceTest.aTtlOrACaseThatAnIxfrLeftOutRaisesNoAlarm`.

**Cost.** A primary that went back unseen, and differs only in a TTL, is not noticed.

A change of address still raised the false alarm, and was [mended later](readdressed_primary_is_called_behind.md).

**An independent check reports:** "the readdressing script passes through the regular comparison first, which raised no alarm."
