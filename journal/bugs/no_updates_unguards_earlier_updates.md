# `zone set --no-updates` let a plain load delete earlier updates

No script. KL13. It was a stated cost of [bases](../load-bases.md), and the independent check of promises listed it as a loss.

**How it showed.** After an update and that order, a file without the update's host was loaded without `--force`, and the host was gone. Giving `--no-updates` and then `--updates` ended the guard too.

**Cause.** `LastUpdates` reported no last update for a zone that refused updates.

**Fix.** The order keeps the guard. For such a zone, `EarlierUpdates` lets a file without a base through if the history shows that it deletes nothing which an update added, and adds nothing which one deleted.
If the history does not reach back to a version that only files had made, the file may delete nothing. The guard ends with the first such file, or a forced one, since the files then have all that matters.

The first idea was to refuse the order while there are updates. That asks every operator for a step, also those whose files are complete.

**Tests.** `KeptUpdatesIT.refusingUpdatesLetsThroughOnlyAFileThatUndoesNoEarlierOne`. The older test of that order expected the loss, and now expects the refusal.

**Cost.** Such a load reads the zone's history.
If the history is cut, a file can still bring back a record that a forgotten update deleted.

## What an independent check then tried

An independent check set zones to `--no-updates` under 0.5.0, and switched. A file without the earlier update was refused, one with it was taken, and a zone that 0.5.0 had loaded since needed no base. After a restore of a 0.5.0 backup, a zone that had never had an update refused its own file, with the advice to give `--no-updates`.
[That is mended](restored_no_updates_zone_refuses_its_file.md).
