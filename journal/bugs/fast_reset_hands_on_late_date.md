# A reset under a fast clock handed on a late date

It has no script. Found by the listing of known bugs (KW17).

**How it showed.** After a `--supersede` with clocks 400 days ahead, the ceiling for a deed was dated in the future.

**Cause.** The date kept the offset of that reset after the clocks were set right.

**Fix.** The giver caps it at its present time.

**Test.** `CeilingsTest.aResetUnderAFastClockHandsOnNoDateInTheFuture`.

**Cost.** None.

**Rejected.** Capping at the taker. A restored taker gets the deed again later, and would work out a lower ceiling than its lost life had. A giver whose clock is still fast costs the taker room, and all its lives agree on that.

## What an independent check then tried

An independent check superseded with a clock 400 days ahead, set it right, and moved a suffix. The taker added the zone and took an update, with no alarm about its ceiling. The deed's date itself was not read.
