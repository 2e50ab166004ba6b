# A dry run of `salvage` deleted a damaged checkpoint

Found by reading the code.

**How it showed.** With the newest checkpoint damaged and a sound spare, `salvage` without `--accept-loss` deleted the newest, and said "Nothing was changed". No update was lost, as the log could make it again.

**Cause.** It used the step by which a start goes back to the spare.

**Fix.** It only reads the spare, or the twins.

**Test.** `DamagedFolderTest.aSalvageReadsRoundADamagedCheckpointAndLeavesItAsItWas`.

**Cost.** None.

## What the independent checks tried

The independent check only read this fix. It found that a preview could still change a log that had lost both `CURRENT` and `SYNCED`.
