# A cached neighbour hid a waiting ticket on one member

Found by a new assertion in `IndexedLogTest`, that a log which is reloaded now and then finds the same places as one that is not. No release had it, and no run of real processes showed it.

**How it showed.** A search gave no place for a hash that had a record, but only on a node that had read an earlier record of that hash since its start.
A reply would then have answered a ticket on some members and not on others.

**Cause.** A page that is read leaves its records' places in a cache. If a run's filter says that no hash repeats there, the cached place is taken for the only one, and the index is not read.
But a run is deleted with its last record. When its neighbours are later merged, the new run covers its places and lacks its entries, so it knows of no repeat.

**Fix.** A cached place counts only while its block has records. Such a block's run was never deleted.

**Test.** `IndexedLogTest.aRecordThatWasReadAndRemovedHidesNoLaterOneOfItsHash`. The simulation could not have met it, as no seed issues enough tickets for a merge.
