# A stale export with a higher serial deleted later loads

Script: `stale_export_deletes_later_loads_without_updates`. The rest of KL2. Found by the independent check of the fixes for primaries and loads.

**How it showed.** In a zone that had never had an update, an old export with the serial of the day deleted the hosts of two later loads. In any zone, so did a second export of the same version.

**Cause.** A base was looked at only once the zone had had an update, and two exports of one version share their base.

**Fix.** `LaterLoads` reads from the history what the zone has gained since the file's base. A plain load may not delete any of that, unless the file is the one that was loaded last.
That file has the same base, and keeps one of those records or has a new value for each. If the history does not reach another file's base, that file may delete nothing.

| rule that was weighed | why not |
|---|---|
| refuse every stale base | It refuses files that delete nothing, which O22 allows. |
| refuse any deletion of a record gained since the base | A file that is loaded again and again could never drop or change what it had added, against O19. |
| a mark in each export | [Programs compare exports](second_load_deletes_first_loads_records.md). It is the only rule that would leave no doubt. |

**Tests.** `KeptUpdatesIT`: `aZoneThatHasHadNoUpdateGuardsItsLoadsFromAnExportThatMissedThem` and `aSecondExportOfOneVersionIsRefusedThoughItsSerialIsHigher`. `anExportInWhichAZoneIsKeptOutlastsARestore` checks a routine that must keep working.

**Cost.** Such a load reads the history since its base. A file that takes back all that it has added is byte for byte a second export, so it needs a fresh export or `--force`. That is stricter than O19 and O22.

**What is left.** Two exports of one version could still look like one file, until [they got a mark](second_export_undoes_other_edit.md).
A zone without updates takes any file without a base, as O22 and O23 promise, since nothing says what that file had.

## What an independent check then tried

An independent check ran the script, which passed. It found that one export which is signed afresh for each load is now refused once it drops a host or takes a new NSEC3 salt, where 0.5.0 took it (`signed_file_is_refused_its_own_signatures`). A second export of one version, with a higher serial, still deleted the first's TXT record when it added another to that set, and undid the first's deletion (`second_export_undoes_other_edit`). After a restore, a file could not drop its latest addition, though it kept one from before the restore.
