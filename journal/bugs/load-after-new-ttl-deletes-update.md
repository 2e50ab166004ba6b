# A load deleted an update whose TTL another load had changed

Script: `load_after_new_ttl_deletes_update`. Found by the independent check of the clients.

**How it showed.** An update added a record, and a forced load of an export lowered its TTL. An older file that never had the record then loaded with no `--force`, and deleted it.

**Cause.** `UndoneUpdates` looked for an update's additions among the load's deletions by their TTL too. The opposite direction had been mended already.

**Fix.** Both directions match a record by its data, unless the load only changes its TTL.

**Test.** `UndoneUpdatesTest.anAddedRecordIsGuardedAfterALoadHasChangedItsTtl`.

**Cost.** Such a load needs `--force`.

**An independent check of the fix reports:** "The script passes. An old file was also refused after two changes of TTL, after an update had changed the set's TTL, and for a CNAME, while loads that only changed a TTL, and forced ones, went through."
