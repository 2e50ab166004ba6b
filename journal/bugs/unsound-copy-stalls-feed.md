# The copy of an unsound zone held up all other zones

Found by the check of ceilings and bases. It is KC7.

**How it showed.** After a restore with an unsound zone, no zone reached an island that held that one whole.

**Cause.** The origin sent the copy, and each rejection ended the session.

**Fix.** `Feed.holdsBack` covers an unsound zone, so no copy of it is made or sent.

**Test.** `LoneAuditTest.aCopyOfAnUnsoundZoneHoldsUpNoOtherZone`.

**Cost.** None.

## What an independent check then tried

An independent check read the change, and saw that its test lost only its mark as a known bug. It did not make an unsound zone on real gateways.
