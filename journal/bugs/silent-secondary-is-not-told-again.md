# A secondary that was silent ten times was not told again

KO30, its first half. Found by reading the limits.

**How it showed.** A secondary that was down for over four minutes waited for its own REFRESH.

**Cause.** `Notifier` gave up after ten attempts.

**Fix.** It begins again after ten minutes, until there is a reply.

**Test.** `NotifierTest.aSecondaryThatWasSilentTenTimesIsToldOnceItIsBack`, seen to fail without the fix.

**Cost.** A dead secondary gets ten attempts a zone from each gateway about every 15 minutes, eight at a time, until it is removed.

## What an independent check then tried

An independent check had a real gateway notify a socket that never replied. The attempts ended after about five minutes, and began again ten minutes later.
