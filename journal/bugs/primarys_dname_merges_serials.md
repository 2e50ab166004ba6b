# A DNAME at the primary merged serials

Script: `primarys_dname_merges_serials`. KW11. Shown by the independent check of known bugs.

**How it showed.** One of six changes added a DNAME at a name that had a TXT record. Every island went from serial 1 to 7 in one step.

**Cause.** `IxfrAdmission` refuses what it cannot judge cheaply, and the AXFR that followed was applied as one step.

**Fix.** The AXFR now only judges: once the copy is admitted, [the steps that lead to it](new_primary_key_skips_serials.md) are taken.
Counting names below a DNAME in `IxfrAdmission` was weighed. It would have mended only this input, and not a DNAME that has names below it for one serial.

**Test.** `EverySerialTest.whenADnameComesToANameAndGivesWayToNamesBelowIt`.

**Cost.** Such a change still costs an AXFR, and now a second IXFR. A serial on the way may hold a record of the primary's that would be refused in the last.

## What an independent check then tried

An independent check had primaries publish a DNAME above a name and a delegated wildcard, and then mend them. Every serial arrived; a BIND secondary refused the IXFR with the wildcard, and recovered by a whole copy. When the mending serial was too large for the heap, the zone stayed at the serial that had been refused.
[That is mended](followed_zone_rests_at_refused_serial.md).
