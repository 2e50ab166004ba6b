# Each update had every held denial looked at again

`each_update_rechecks_every_held_denial`, found by the independent check of sizes.

**How it showed.** With 60,000 denials held under a signed apex, one changed address cost the origin 3 s of CPU and 20 MB of writes.

**Cause.** A denial watched all records of each owner of its NSEC records. The apex is one of those, and the SOA's signature changes with every update.
The same held for any busy name that is a link, for a name server whose other records change, and for the names below a cut or a DNAME when its owner got any record. NSEC3 links have owners of their own, and were not affected.

**Fix.** A watch says which records it is about: all, the link, or the addresses. Each kind has its own range of keys, so a change scans only the watches that it can affect. The names below a cut or a DNAME are marked only for the types that their verdicts can have.
A hub's or a resolver's verdict has its own proofs and glue, so a change there marks only that name. The script's update now takes 0.05 s and 0.01 MB, as its control does.

A watch of 0.7 counts as one of all records. It is replaced when its verdict is next looked at, so the first update after the upgrade still has the old cost.

**Cost.** Two bytes in the key of such a watch, and one in its subscription's row. A change to a link takes two scans.

**Failed attempt.** None. Filtering the watches after the scan would have saved the writes, but not the reads.

**Test.** `BusyNameTest`, which includes the rows of 0.7. `RandomEditsTest` checks that no change is missed.
