# An order to skip serials later allowed an older one

Script: `rewind_of_stuck_ixfr_allows_older_serial`. Found by the independent check of the fixes for primaries and loads.

**How it showed.** An operator gave the `rewind` that `transfer-failed` advised. The copy failed too. Later the primary went back to a backup, and its older serial was served with no alarm.

**Cause.** [An earlier fix](primarys_large_ixfr_merges_serials.md) gave a stuck transfer the same mark as a primary that is behind, and the mark stays until a transfer succeeds.

**Fix.** For a stuck transfer the row holds `false`, which only lets a newer copy replace the IXFR. It ends once the zone is up to date. The alarm says that the order skips forwards.

**Test.** `EverySerialTest.anOrderToSkipAllowsOnlyANewerSerial`, with an older serial and with other records at the same one.
The script makes its transfer stick by a large serial. [That is now taken](undone_large_change_stalls_followed_zone.md), so the script applies only to a build with this fix alone. The test uses an IXFR that breaks off.

**Cost.** None.

## What an independent check then tried

An independent check made a transfer from BIND stick, by a refused serial with a large mending and one more after it. The zone stayed at its sound serial until `rewind`, then took the newest, and later refused an older one under `primary-behind`. The command still prints that clients may now see an older serial. An order whose copy fails too was only read.

Since that check, the command says that a stuck transfer only skips forwards.
