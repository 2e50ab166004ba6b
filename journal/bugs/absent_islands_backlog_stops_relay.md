# One absent island's backlog stopped a relay for all

Script: `absent_islands_backlog_stops_relay`. Found by the independent check of the system's limits.

**How it showed.** Mars's backlog brought the relay's disk to its mark. Luna's tickets and changes then waited for as long as Mars was away.

**Cause.** The relay had one mark for all destinations and priorities.

**Fix.** Past the mark it refuses only the flows of which it holds many, and tells its neighbours which. See [what a nearly full disk refuses](../refusing-by-steps.md), which also gives the cost and the options that lost.

**Test.** `FillingDisksTest.aBacklogThatHasFilledARelayStopsNoOtherIsland`, and `ShortOfRoomTest.aBacklogThatARelayRefusesTakesAnotherWay`.
