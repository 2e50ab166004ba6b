# A zone can outrun a restore's leap

**Open.** K23.

**How it shows.** After a backup at serial 1, a zone's serial is raised to 500,000,000. The restored island shows 100,001,001, and still does 40 s later, with an open link to a neighbour that holds the later serial.

**Cause.** The leap is 100 million, and 100 more for each second since the backup. It takes no account of what the zone really reached.

**Test.** `simulation.KnownBugsTest.aRestoreShowsNoOlderSerialOfAZoneThatOutranTheLeap`. It raises the serial by hand, since 100 million updates are too many for a test.
