# A gateway that starts on a full disk answers nothing

**Open.** K76.

**How it shows.** A lone gateway restarts with 32 MiB free. It answers no lookup in 30 s, and answers once there is room.

**Cause.** With under 64 MiB free, a start waits for room before it loads its state.

**Test.** `simulation.KnownBugsTest.aGatewayThatStartsOnAFullDiskAnswersLookups`.
