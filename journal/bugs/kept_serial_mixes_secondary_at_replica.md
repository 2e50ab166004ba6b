# A kept serial mixed two histories at a replica's secondary

Script: `kept_serial_mixes_secondary_at_replica`. It has no id. Found by the independent check of the clients.

**How it showed.** A zone at serial 5 was removed, added with `--keep-serial` at 2, and updated to 7. A subscriber answered BIND's IXFR from 5 with the new steps. BIND kept the removed zone's records for good (X21).

**Cause.** A reply for a held name overtook the new copy, so the subscriber first showed a partial replica. That made it forget serial 5. `SerialGuard` looked for reused serials only when the whole copy came.

**Fix.** When a partial replica takes the place of a whole one, or of one that was no longer shown, the serials up to the last one shown count as reused.
Comparing that serial with the partial replica's would not do: the reply may have serial 7, and the copy that follows 2.

**Test.** `ReusedAtReplicaTest`.

**Cost.** One stored row for such a zone. If it is held whole again with no change of history, a secondary gets one whole zone in place of steps.

## What an independent check tried

An independent check killed the subscriber between the reply and the new copy, and in another run unsubscribed before the removal and subscribed afterwards. BIND had the subscriber's names each time.
