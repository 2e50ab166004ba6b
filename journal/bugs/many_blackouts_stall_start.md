# Many blackouts stalled a start

Found by the independent check of limits. The script, and its id among the known bugs, is `many_blackouts_stall_start`.

**How it showed.** With 40,000 contacts and as many blackouts, a gateway answered nothing for minutes.

**Cause.** `Blackout.cut` copied all contacts once for each blackout.

**Fix.** It joins and indexes the blackouts of each direction, and each contact looks up those that it meets. The script now starts in 9 s of processor time.

**Cost.** None is known.

**Test.** `BlackoutTest.manyBlackoutsCostNoMoreThanTheirNumber`, which counts allocation and not time.
