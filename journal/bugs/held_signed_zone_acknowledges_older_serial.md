# After a restore, an update that changes nothing in a signed zone is acknowledged with an older serial

Script: `held_signed_zone_acknowledges_older_serial`. Found by the independent check of the fixes to restores and moves.

**How it shows.** A signed zone is backed up at serial 1, shown at 5, and restored, so it is held back. A client then adds a record that the zone has already, as one does that registers itself again. The reply is 200 with serial 1, and the next lookup of that name misses.

**Cause, from reading.** UpdateSubject lets every update through to a zone that awaits its signer, also one that leaves it held back.

**Fix.** In format 4 a zone that is held back takes only a change that makes a new signed version, whether it comes by HTTP, by RFC 2136 or in pieces. A `zone load` that changes nothing is refused too, since its reply states the serial.

**Test.** `RestorationTest.aSignedZoneTakesNoUpdateThatLeavesItHeldBackUntilItIsRewound`. Without the fix both of its updates are acknowledged. It replaces a test which expected that an update may strip the signature, and that acknowledgement had an older serial too.

**Cost.** To stop signing such a zone, an operator must `rewind` it first.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
