# Telling a torn tail from damage

A power cut can leave the log's last, unsynced record with its length on disk and its later block still zero: 1 in 131 real cuts of ext4. RocksDB's strict recovery
takes that for damage, and an island of one node then needed a restore. Its lenient recovery stops at the first bad record, and would silently drop synced writes after it.
The file alone cannot say which it is.

| option | verdict |
|---|---|
| Lenient recovery, and rely on the stamp | The stamp is renewed once a second, so a second of acknowledged writes could vanish unseen. Custody stores have no stamp. |
| A log file format of our own, with a sync mark in each record | Not built. It needs a migration, and still cannot judge the last record. |
| Lenient recovery, and a count of the synced writes in a second file | Chosen. The count is written after each sync and never synced itself: an old count claims less, so it never cries wolf. It costs one write into the page cache. |

After a crash of the process the count is exact. After a power cut it may be as old as the kernel's write-back, and damage newer than that is left to the stamp and the peers.
A store that has no count yet is opened strictly, as before.

A power cut can also keep a new write-ahead file and lose the end of the one before, which neither mode notices if the end is a record's. RocksDB's `track_and_verify_wals` has each file
say where the last one ended. Recovery then stops at the gap, and the count says whether that was damage. `LogStore` also refuses entries beyond a hole. `PowerCutTest` makes each case.
