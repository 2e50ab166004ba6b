# `feed-behind` never cleared under a short bound

Script: `feed_behind_never_clears_for_short_bound`. It has no id. Found by the independent check of [the mend that caused it](outage-looks-healthy.md).

**How it showed.** With a bound below the light time, the alarm stayed after the drain.

**Cause.** Every heartbeat was already older than the bound.

**Fix.** A heartbeat that was made after the origin was heard again ends it.

**Test.** `AbsencesTest.aHeartbeatFromAfterTheOutageEndsItThoughTheBoundIsShorterThanTheWay`, seen to fail without the fix.

**Cost.** None.
