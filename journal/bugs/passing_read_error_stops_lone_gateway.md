# A passing read error stopped a lone gateway until its restart

It was a lead from reading, and has no script.

**How it showed.** In a simulation, a store failed to open for three seconds. The gateway then waited for a refill for ever.

**Cause.** The verdict that a folder is damaged was never looked at again.

**Fix.** While no leader is known and no copy is under way, the gateway opens the folder again, as a restart would. The pause doubles from 2 s to a minute.

**Test.** `DiskFaultTest.aLoneNodeReadsItsFolderAgainAfterAnErrorThatPasses`. It fails without the fix.

**Cost.** A folder that really is damaged is read once a minute.

## What an independent check then tried

An independent check started a lone gateway without, in turn, its log's `CURRENT`, write-ahead file, table and manifest, and its checkpoint. Each time it refused, and gave the last serial with no restart once the file was back.
