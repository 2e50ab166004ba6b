# One expired name keeps raising `resolver-failing`, though the resolver works

Script: `one_expired_name_keeps_raising_resolver_failing`. Found by the independent check of the fixes to ages. It came with [the fix for short TTLs](short_ttl_stays_expired_after_outage.md).

**How it showed.** Behind Unbound with `serve-expired`, one name's servers went away for good. The alarm came and went long after that name's first back-off, while another name stayed sound. No answer was wrong.

**Cause.** The expired name's pauses start over, so it failed five times in 15 s, with no look at another name between. Each counted towards the alarm.

**Fix.** After the first back-off, an expired answer counts only if it followed the longest pause (`Fetcher.isExtra`).

**A way not taken.** Counting none after the first back-off. A name with one type that always fails is past that for good, and could then never show that the whole resolver gives expired answers.

**Test.** `OutsideTest.oneNameThatStaysExpiredRaisesNoAlarmAfterItsFirstBackOff`, which also sees the alarm come once every name is expired.

**Cost.** Names that are past their first back-off raise the alarm more slowly. As in 0.3.0, five failures of one name that count still raise it if no other name is looked at between them, as in the first back-off.

**An independent check of the fix reports:** "The script passes, with the alarm only in the first back-off. When the other name's server went away too, the alarm came within about 30 s and was on at the end."
