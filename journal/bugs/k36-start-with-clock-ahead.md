# A gateway that starts with its clock ahead marks fresh answers stale

**Open.** K36.

**How it shows.** One gateway of three restarts with its clock three days ahead. Its first answer from a current replica is marked stale.

**Cause.** It believes its own clock for its first 5 s.

**Test.** `simulation.KnownBugsTest.aGatewayThatStartsWithItsClockAheadMarksNoFreshAnswerStale`. It does not try clocks that step forward on most gateways at once.
