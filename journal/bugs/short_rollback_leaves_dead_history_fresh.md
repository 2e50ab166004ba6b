# After a short rollback a replica stays fresh at a forgotten serial

Script: `short_rollback_leaves_dead_history_fresh`. Found by the independent check of the fixes for hiding. 0.3 has it too.

**How it shows.** Earth saves one update, which Tharsis applies, and is put back to a snapshot from before it. For days Tharsis gives the forgotten serial as fresh, and neither island has an alarm.

**Cause.** Earth sends as many messages as it forgot, the stream takes them for repeats, and the session goes on. Only an opening compares positions. `Replicas.refresh` takes a zone that is ahead of its listing for current, as it normally is between two heartbeats. This was traced in a unit test that drops the repeats itself, and not on real gateways.

**A wrong guess.** The first plan was to end the session when a listing's sequence goes down. A test of that passed with no fix: once a list has named the update, the fork is found. The bug needs a rollback before the next heartbeat, so no listing ever goes down.

**Fix.** `Trail`. In format 4 both ends of a session keep a running checksum of its quick messages. The upstream gives its own with each heartbeat, and a subscriber whose checksum differs opens a new session before it takes that heartbeat. The opening finds the fork. Both ends begin with the first message that gives the checksum, so a session from before the upgrade goes on undisturbed.

**Test.** `RollbackTest.aShortRollbackShowsAsAForkThoughTheSessionLasts`. Without the fix no alarm is raised.

**Cost.** Four bytes a heartbeat for each subscriber, and a CRC of each message at both ends. Large copies travel in the other lane, which has no trail.

**A test that this upset.** The known-bug test of K104 waited for a quarter of a backlog, and assumed that over half was then still to come. With the fix the backlog came in one burst after 13 transactions, and no trail differed. The test now looks as soon as the first has come.

**Rejected.** Comparing sequences with the second list after a segment misses an origin that has saved as many other updates meanwhile.

## What the independent checks tried

The independent check sent updates through a hub of three gateways at each stage of its upgrade from 0.3, and none was rejected or went astray. A subscriber that was put back to a snapshot of 0.3 caught up again.
