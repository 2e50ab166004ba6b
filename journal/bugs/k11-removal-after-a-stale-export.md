# A move lost the updates since its export

K11, from the project's own records. It had no script; `KeptUpdatesIT` reproduces it.

**How it showed.** A zone was exported, took an update, and moved. `zone remove` at the old origin then succeeded, and the update existed nowhere.

**Cause.** Nothing recorded what had been exported.

**Fix.** From format 4 an export of an own zone logs its sequence, once the last byte is written and before the reply ends. `zone remove` of a zone that has moved is refused if the zone is past both its last export and its last load, unless `--force` is given.
The check needs no word from the new origin. It is made before the command is proposed, which is safe since a zone that has moved takes no updates.

**Test.** `KeptUpdatesIT.aZoneThatHasMovedIsRemovedOnlyOnceAnExportHasItsLastUpdate`. Without the fix the first removal succeeded.

**Cost.** Each export logs one small command. If that fails, as on a full disk, the export still stands, and the removal asks for another. So does a copy taken by AXFR, from another island, or before format 4.

**What is left.** The gateway cannot know whether the last export is the file that was loaded at the new origin.

**A variant that the first fix missed.** `failed_export_allows_removal`: an export to a full disk exited with 1, and still counted. The command now asks for a receipt, and gives it back once it has written the last byte. A plain HTTP call counts when its reply has been sent. The test above has this case too.

## What the independent checks tried

The independent check moved three zones that had taken updates since their exports. The removal was refused, and went ahead after a fresh export or with `--force`. An export that failed on the client's full disk counted too (`failed_export_allows_removal`).

The independent check of the repair ran the script again, and the removal was refused. A malformed receipt was refused; one for another epoch or a future sequence got 200, and by the code is ignored.
