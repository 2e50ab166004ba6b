# A lone gateway was restored twice into one epoch

Script: `lone_restore_repeats_its_epoch`. Found by the independent check of backup, restore and the switch.

**How it showed.** `restore --epoch` with the number of the last restore gave its serials again.

**Cause.** The check of earlier foundings was skipped for one member.

**Fix.** `restore` refuses `--epoch` on an island of one, where it has no use. That holds even if the note of epochs is lost. `form` refuses an epoch that the gateway was given before.

**Test.** `CeilingsIT.aLoneGatewayIsNotRestoredIntoAnEarlierRestoresEpoch`.

**Cost.** None.

**Found beside it.** An island that had never been backed up derived its first ceilings from its epoch, so a salvage started them again. `FoundingIT.twoRestoresAfterOneEpochBeginTwoEpochs` failed on that once folders were read. A restore now stores them first.

## What an independent check then tried

An independent check ran the script, and no serial was given twice. An island of three was still restored machine by machine with `--epoch`, and then salvaged to later serials.
