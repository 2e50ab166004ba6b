# After a restore, a new miss waits for all of its zone's old names

**Open.** K80.

**How it shows.** An island holds 12,000 names of a zone, and both it and the origin are restored. At 2,000 bytes a second, a new miss is answered after 118 s.

**Cause.** The zone is withheld until all the old names have come again, and the new name with it.

**Test.** `replication.partial.KnownBugsTest.aNewMissAfterARestoreDoesNotWaitForAllOfTheOldNames`.

**Why it is still open.** No fix was built. The new name comes at the origin's present serial, and a zone's held names all have one serial (T6). So showing it early means giving up the old names that have not come again.
If the contact ends then, `serve-stale` cannot serve them, which R6 promises, and they miss for the whole blackout. The wait is the lesser harm.
A zone that has not changed since the backup has no such conflict. Using that needs the history to be compared first, and a replica that holds names which its origin's digest does not count yet.

## What the independent checks tried

The independent check read the argument, and tried nothing.
