# A plain load deleted acknowledged updates

Script: `load_of_edited_file_deletes_updates` (K10). Found by trying the list of known bugs.

**How it showed.** Three hosts registered by dynamic update. The operator loaded the zone's file with the next day's date as its serial, and the three were deleted.

**Cause.** The only guard was the serial. A newer one was taken as proof that the file had every update. So was an equal one, though one update and one edit of the file give the same number.

**Fix.** From format 4, `FiledVersions` stores the sequence at which each zone was added or last loaded. `FileGuard` reads the history since then, and `UndoneUpdates` lists each record that the load would take back, and any field of the SOA. If there is one, the load needs `--force`.
Where the history no longer reaches the last load, as after a restore, the gateway cannot be sure, and takes only a file at the zone's own serial. The old refusal advised raising the file's serial, which led straight to this loss; it now advises a fresh export.

**Tests.** `UndoneUpdatesTest`, and the first two tests of `KeptUpdatesIT`. Without the fix both of those loads succeeded.

**Cost.** A load reads the history since the last, and logs one more small command. Deleting a dynamic record by a load needs `--force`. Format 3 cannot store the mark, so there, and at the first load after the upgrade, earlier loads count as updates too.

**Ways not taken.** Marking each record that an update made would be exact without history, but costs a row for every update. Refusing every load after any update is simple, but then the safe habit, editing an export, would need `--force`, and so lose the guard.

**A variant that the first fix missed.** `load_with_new_ttl_undoes_deletion`: a file with another `$TTL` brought back a record that an update had deleted, since records were matched with their TTLs (`UndoneUpdatesTest.aDeletedRecordDoesNotReturnUnderAnotherTtl`).

**A bug that the fix caused.** `OrdersIT.aLoadThatRacesUpdatesIsRefusedOrLosesNone` failed in one run of three, as the load lost all 400 races. The guard made three rounds through the log before the load was proposed. It now reads this gateway's own state, and goes through the log only before it refuses. No independent check has tried that.

## What the independent checks tried

The independent check loaded files with older, equal and newer serials over an update, across a kill, in a half-upgraded island and after its upgrade, and each was refused. A file with another TTL still brought back a record that an update had deleted (`load_with_new_ttl_undoes_deletion`).

The independent check of the repair ran the script again, and the load was refused. It read the matching against updates that only change a TTL, and found no fault.
