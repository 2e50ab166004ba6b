# A primary's new key skipped serials

Script: `new_primary_key_skips_serials`. Found by the independent check of recovery. The restored origin of KW29 is the same fault.

**How it showed.** Six serials that the primary offered by IXFR reached every island as one step, after `primary add` with a new key.

**Cause.** Whenever a zone had to be compared whole, `Check` asked only for an AXFR, and applied the difference.
Tests showed the same after a restore, after `primary-behind`, and for a member with a new label or in another catalog.

**Fix.** Every AXFR of a zone that is here is followed by an IXFR up to the copy's serial. Another key may select another view, whose steps would put records together that no view ever had.
So the steps are committed only if they end at the copy. `Goal` tells that from a sum of hashes, while the IXFR streams by. The zone stays marked, and unconfirmed, until the comparison that follows.

The sum at first counted TTLs and case, so [a respelt service](respelt_service_skips_serials.md) merged serials. Now it leaves them out, and the last step is taken from the copy, which sets them right.

The periodic comparison at first had the same test. It would then have mended a difference in silence, by merging serials, where the manual promises `primary-behind`. So it takes its steps unchecked, as any IXFR does.

**Tests.** `EverySerialTest`: `atANewAddress`, `afterARestoreOrASwitch`, `afterThePrimaryWasBehind` and `underANewLabelOrInAnotherCatalog`. `butTheStepsOfAnotherViewAreNotPutOnOurRecords` guards the other side.

**Cost.** One more IXFR, and one more pass over both copies. A primary that gives no IXFR is asked for one three times before its copy is taken.

**What is left.** Serials are merged if the primary's steps do not lead from our records to its copy. Those around one that no zone may hold were merged too, until [a later fix](followed_zone_rests_at_refused_serial.md).

## What an independent check then tried

An independent check restored an origin that followed BIND and Knot, with one signed zone; it did not try a new key. The origin took every serial that the primaries offered, and showed no older one meanwhile. A subscriber still skipped the new serials at `adopt`, which listed as lost transactions that the origin had again.
That was left: `adopt` is an order to take a whole copy, and its list errs on the safe side.
