# After a short rollback a replica stays fresh at a forgotten serial

**Open.** Script: `short_rollback_leaves_dead_history_fresh`. Found by the independent check of the fixes for hiding. 0.3 has it too.

**How it shows.** Earth saves one update, which Tharsis applies, and is put back to a snapshot from before it. For days Tharsis gives the forgotten serial as fresh, and neither island has an alarm.

**Cause.** Earth sends as many messages as it forgot, the stream takes them for repeats, and the session goes on. Only an opening compares positions. `Replicas.refresh` takes a zone that is ahead of its listing for current, as it normally is between two heartbeats. This was traced in a unit test that drops the repeats itself, and not on real gateways.

**Test.** `feed.KnownBugsTest.aShortRollbackShowsAsAForkThoughTheSessionLasts`.

**A wrong guess.** The first plan was to end the session when a listing's sequence goes down. A test of that passed with no fix: once a list has named the update, the fork is found. The bug needs a rollback before the next heartbeat, so no listing ever goes down.

**Left to try.** Neither was written, for lack of time.
- In a session with the origin, the second list after a segment must have been made after it. A zone that is still ahead of that list has forked. This needs a stored set of the zones that are ahead. It misses an origin that has saved as many other updates meanwhile, since a listing has a sequence and no hash.
- A running hash of each stream's messages would show every such rollback, and needs a change to the stream's protocol.
