# A lagging address alone confirmed a restored zone

Script: `restore_takes_lagging_address_and_lowers_serial`. Found by the independent check of the connectors.

**How it showed.** Hosts had seen serial 4. After a restore, the first address was down and the second had serial 2, which was served as fresh.

**Cause.** A check settled for whichever address replied. That is sound only while the island knows what it has shown.

**Fix.** Until a source is confirmed after a restore, both addresses must give their SOA (`Upstream.unconfirmedSinceRestore`). That covers a withheld zone, a catalog, its forgotten members, and a zone whose `primary add` is repeated before `resume`.
The alarm names the silent address, and the `rewind` that does without it. An address that refuses queries is heard by an IXFR.

**Tests.** In `TwoAddressesTest`: `afterARestoreAZoneWaitsForBothAddressesOrAnOrder` and `afterARestoreOneAddressDoesNotShowWhichMembersACatalogHad`.

**Cost.** After a restore, such a zone misses while either address is down.

## Leads of the same check

- If the newer address refused a transfer, the other's older serial was taken as confirmed. An address now stands in only at the same serial (`norDoesOneThatIsAheadOfUsAndBehindTheOther`). The zone waits and ages until then, under `transfer-failed`.
- With only a lagging address, `primary-behind` advised `rewind`. It now names the silent address (`theAlarmForALaggingAddressNamesTheSilentOneAndAdvisesNoRewind`). A `rewind` that confirms a removal then does only that (`confirmingARemovalDoesNotTakeALaggingAddressesCatalog`).
- A new leader forgets that one address went back. This was only read. It sees so again while that address is behind, and the rest is [a primary that goes back unseen](primary-back-between-checks.md).

## What an independent check then tried

An independent check ran the script again, and restored an island that followed a catalog while its first address was down. No older serial was served, also after a repeated order and a kill. It found that a live address which lacks a new member counts as silent, so that the member misses and the island stays under `awaits-catalog` (`restore_waits_for_address_that_lacks_member`).
