# A new TTL for a large name stopped a zone

Found by the independent check of the fixes for memory. The script is `new_ttl_of_large_name_stops_zone`.

**How it showed.** A site of 256 MiB stopped a zone when a name of 2.8 MB got a new TTL. 0.5.0 applied it.

**Cause.** The new bound on a name added the new records to all that it owned, though the transaction deleted that.

**Fix.** At a subscriber, `ScriptReader` subtracts the deletions. A name that gains records must fit both before and after.

**A failed attempt.** With full credit for deletions a subscriber of 256 MiB replaced 5 MB, but the origin ran out of heap at 4.6 MB, and at 13 MB with 512 MiB. A `zone load` lost its connection at 3 MB. So `NameRoom` still gives no credit: a refusal at the origin loses nothing.

**Cost.** A replacement holds both versions, so it needs more heap than an addition.

**Test.** `SmallMachineIT.aNameThatFitsCanBeReplacedWhole`.
