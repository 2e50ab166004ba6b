# A zone that was merged during an outage was denied

Found by the independent check of zones and names, on real processes, with the script `merged_zone_is_denied_after_outage.py`.

**Cause.** Its mark was listed and delisted unseen, so no remnant was left.

**Fix.** A mark or a foreign suffix that ends leaves a seam.

**Test.** `ShiftingCutsTest`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check merged 20 zones, 18 of them in an outage, while it queried a whole and a partial replica. It did so with the origin upgraded and the askers at 0.5.0, and the other way round, all on data of 0.5.0, and saw no denial and no alarm. A merge followed by a move, while the subscriber was stopped, gave misses and then the answer.
