# A thin direct link took a whole backlog while a fast relay stayed idle

Script: `thin_direct_link_starves_drain`. Found by the check of links, feeds and misses.

**How it showed.** 400 kB queued for a link of 8 kbit/s, because its first byte would arrive 50 ms sooner than over 2 Mbit/s.

**Cause.** Every queue was routed as if it held no bytes, and the feed was then paced to that link.

**Fix.** `Overflow` moves a destination's bulk to a way over twice as wide, when the backlog would arrive at least a second sooner so. A source writes only a few seconds ahead, so the queue alone says little. It therefore also counts what has left since the queue was last empty, and what a narrow link further on has yet to carry. The source's timer allows for the slower way. Requests, replies and acknowledgements keep to the quickest way.

**Tests.** `UselessWayTest.aBacklogLeavesAThinWayForAWideOneThatIsLater` has the thin link first or behind a relay, and the wide way 50 ms or a minute later. Without the fix the backlog does not arrive in time. `aFlowThatTheThinWayCanCarryStaysOnIt` guards the other side.

**Cost.** The thin link idles while the wide one is used. Ways of about the same width are still not used side by side. Multicast packets keep to the quickest way, and so do the changes of a partial replica, which travel as replies.

**Rejected, and wrong guesses.**
- Searching the plan for the backlog's size treats each custodian as storing all of it first, and finds nothing once the backlog outgrows the wide way's contacts. The search is for wider links, and they are then timed.
- The first version sent 512 fragments twice. A new timer times its first stall from the log, and that wait did not allow for the slower way.

## What the independent checks tried

The independent check only read most of this change, and found no fault.
