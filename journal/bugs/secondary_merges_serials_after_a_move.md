# A subscriber's secondary skipped serials after a plain move

Script: `secondary_merges_serials_after_a_move`. It has no id. Found by the independent check of the clients' record.

**How it showed.** A zone moved unchanged at serial 3, and its new island made three updates. A subscriber answered an IXFR from 3 with the whole zone, though it had every step (F1).

**Cause.** `SerialGuard` counted the new origin's first serial as reused whenever it equalled the last one shown.

**Fix.** A replica's serial is not reused if both digests are known and equal.

**Test.** `ReusedAtReplicaTest.aNewOriginsFirstSerialIsReusedOnlyIfItsRecordsDiffer`.

**Cost.** None. The rule for an island's own zones is unchanged, so a secondary of the new origin itself may still get the whole zone once.

## What an independent check tried

An independent check moved a zone at the same serial with one TTL changed, and with one SOA timer changed. The subscriber withheld it, and later sent the whole zone. An unchanged zone, and one with an owner in another case, gave every step.
