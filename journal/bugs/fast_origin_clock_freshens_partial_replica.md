# A fast clock at the origin made a partial replica look fresh

Script: `fast_origin_clock_freshens_partial_replica`. Found by the check of links, feeds and misses.

**How it showed.** Earth's clock was an hour ahead, 22 light minutes away. A whole replica was rightly stale, and a partial one claimed an age of under a minute.

**Cause.** A reply's time was capped at its arrival, and a heartbeat's at its arrival less the light time.

**Fix.** From format 4 both go through `FeedTopology.believed`, and so does the time that a reply gives for a zone's own source.

**Test.** `ClockTest.aFastOriginsAnswerIsAsOldAsTheLightTime`. Without the fix the partial replica was 3 s old, a minute from its origin.

**Cost.** See [the wait at a relay](fast_origin_clock_freshens_what_a_relay_held.md).

## What the independent checks tried

The independent check only read this change, and saw that it waits for format 4.
