# A request after the rollback of an upgraded island was never answered

Script: `request_after_rollback_of_upgraded_island`. Found by the independent check of the fixes to joins.

**How it showed.** An island went back to a copy from before its first request since the upgrade. Its next ticket was never answered, and no alarm was raised.

**Cause.** On a stream that began at 0.5, the first difference between the hashes was taken for their offset, though both ends had begun to hash at the same fragment.

**Fix.** A reading gives the fragment at which its hash began. An offset is learnt only if those differ.

**Test.** `TallyTest.thatMessageIsCheckedTooIfBothEndsBeganToHashWithIt`, which fails without the fix.

**Cost.** A few bytes for each reading, on streams that began at 0.5.

**Still open.** If messages passed while only one end was upgraded, the hashes begin apart. A rollback before their first comparison then goes unnoticed, as at 0.5: `rollback-before-first-comparison` in `TallyTest`.

## What an independent check then tried

An independent check ran the script and its control, on streams that 0.5.0 began, and both passed. Sites at 0.5.0 went on exchanging changes through an upgraded headquarters.

Hashes that began apart were [mended later](rollback-before-first-comparison.md).
