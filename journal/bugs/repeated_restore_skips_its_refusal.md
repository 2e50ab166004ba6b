# A refused restore passed when it was repeated

Script: `repeated_restore_skips_its_refusal`. Found by the independent check of the fixes of restores.

**How it showed.** The second `restore --replace --epoch` showed 100 million after 2027010800.

**Cause.** The epoch is noted before the founding. The note alone made the old folder count as restored already, so it was not read.

**Fix.** A founding that was announced and never took effect does not count.

**Test.** `CeilingsIT.aVoidBackupIsRestoredOnlyAboveTheFoldersThatItReplaces`.

**Cost.** None.

## What an independent check then tried

An independent check ran the script on three gateways, and the repeated command was refused again. It tried no other input.
