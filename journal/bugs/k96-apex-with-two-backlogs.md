# An apex whose two zones both had a backlog was requested again

K96. It was a documented limit.

**How it showed.** A zone and its child each had 300 changes waiting, and a host asked for the child's apex. The name was requested twice. With more names and wildcards that kept changing, it was requested three times.

**Cause.** An apex has a verdict in each zone, and only the zone that is sealed last should end the wait. With two backlogs the origin does not know that order, so both verdicts said that they end it.

**Fix.** From format 4, the asker notes with the outstanding name that a reply has answered it in two zones. The first seal only clears that note, and the second ends the wait. The note is part of the name's row, so it cannot outlive the request.

**Test.** `WaitingNamesTest.anApexWhoseTwoZonesBothHaveABacklogIsRequestedOnce`. Without the fix there are two requests.

**Cost.** None was found. If a reply is so large that it is split between the two verdicts, the name is still asked for again.

## What the independent checks tried

The independent check asked for a child's apex while wildcards in both zones kept changing. It was answered, and the run made no more requests than it had tickets.
