# A held query without RD waited for a target that it did not need

Script: `held_query_without_rd_waits_for_far_alias`. Found by an independent check of version 0.5.0.

**How it showed.** Its reply came within a second, but it was held for the whole wait and got SERVFAIL.

**Cause.** `HeldMisses` knew only the name and type, and followed aliases across zones.

**Fix.** It keeps the query, and `Lookup.misses` walks by its flags.

**Test.** `HeldMissesTest.aQueryWithoutRecursionDoesNotWaitForTheTargetOfItsAlias`, seen to fail without the fix.

**Cost.** A copy of each query that misses while `wait_for_reply_s` is set.

## What an independent check then tried

An independent check read the change and ran the script. Three of three first tries were answered within 0.6 s.
