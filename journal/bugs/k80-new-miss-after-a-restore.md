# After a restore, a new miss waits for all of its zone's old names

**Open.** K80.

**How it shows.** An island holds 12,000 names of a zone, and both it and the origin are restored. At 2,000 bytes a second, a new miss is answered after 118 s.

**Cause.** The zone is withheld until all the old names have come again, and the new name with it.

**Test.** `replication.partial.KnownBugsTest.aNewMissAfterARestoreDoesNotWaitForAllOfTheOldNames`.
