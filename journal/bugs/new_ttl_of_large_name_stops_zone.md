# A new TTL for a large name stopped a zone

Found by the independent check of the fixes for memory. The script is `new_ttl_of_large_name_stops_zone`.

**How it showed.** A site of 256 MiB stopped a zone when a name of 2.8 MB got a new TTL. 0.5.0 applied it.

**Cause.** The new bound on a name added the new records to all that it owned, though the transaction deleted that.

**Fix.** At a subscriber, `ScriptReader` subtracts the deletions. A name that gains records must fit both before and after.

**A failed attempt.** With full credit for deletions a subscriber of 256 MiB replaced 5 MB, but the origin ran out of heap at 4.6 MB, and at 13 MB with 512 MiB. A `zone load` lost its connection at 3 MB. So `NameRoom` still gives no credit: a refusal at the origin loses nothing.

**Cost.** A replacement holds both versions, so it needs more heap than an addition.

**Test.** `SmallMachineIT.aNameThatFitsCanBeReplacedWhole`.

## What an independent check then tried

An independent check ran the script, which passed, and a site of 256 MiB also took a new TTL for 5 MB. New records in place of the old ended that site with OutOfMemoryError at 4.5 and 5 MB, and again at both further starts (`replacing_large_name_kills_small_subscriber`); at 3.5 MB it died once and started again. At 4.5 MB the build before the fix refused the transaction and lived, while 0.5.0 died too. Three replacements each of 2 MB, of 2.8 MB and of 60,000 short records were applied.
