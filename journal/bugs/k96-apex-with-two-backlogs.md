# An apex whose two zones both have a backlog is requested again

**Open.** K96.

**How it shows.** A zone and its child each have 300 changes waiting, and a host asks for the child's apex. The name is requested twice. With more names and wildcards that kept changing, it was requested three times.

**Cause.** An apex has a verdict in each zone, and only the zone that is sealed last should end the wait. With two backlogs that order is unknown.

**Test.** `replication.partial.KnownBugsTest.anApexWhoseTwoZonesBothHaveABacklogIsRequestedOnce`.
