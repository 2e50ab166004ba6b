# Some work is done in one step that holds up updates

**Open.** K73.

**How it shows.** A first copy of 100,000 names from a primary takes as few log entries as a copy of one name. Updates are applied only between entries.

**Cause.** `UpstreamCommand.Install` carries the whole zone.

**Test.** `external.xfr.KnownBugsTest.aLargeFirstCopyIsSpreadOverMoreLogEntriesThanASmallOne`. The other such steps have no test: gathering a huge zone list, opening a session, an order about every zone, and an edit of a 16 MiB name.
