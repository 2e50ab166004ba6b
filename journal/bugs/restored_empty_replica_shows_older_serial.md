# A restored replica with no names showed an older serial

Script: `restored_empty_replica_shows_older_serial`. Found by the check of other checks' suspicions.

**How it showed.** An island that had shown serial 6 was restored. The denial of a type at an overridden name carried the surrounding zone's SOA at serial 1.

**Cause.** `Recovery.restored` withheld a partial replica only if it had names. An empty one still has an SOA, which denials and the status show.

**Fix.** It withholds every replica that has an SOA. The origin's next seal releases it.

**Test.** `AnsweredTicketsTest.aRestoreWithholdsAReplicaThatHasNoNamesLeft`. Without the fix the replica is not withheld.

**Cost.** Until a name of that zone is fetched, such a denial has a made-up SOA, and `restore` counts the replica among those that miss.

**Wrong guesses.** The test failed twice for its own reasons: a dropped name stays until the origin has confirmed the drop, and an empty replica is removed unless its zone is listed.

## What the independent checks tried

The independent check read the fix and ran the script again, which passed. It also restored an island with a forked replica that was set aside, and that showed no older serial either.
