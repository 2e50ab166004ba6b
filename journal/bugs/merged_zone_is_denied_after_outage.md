# A zone that was merged during an outage was denied

Found by the independent check of zones and names, on real processes, with the script `merged_zone_is_denied_after_outage.py`.

**Cause.** Its mark was listed and delisted unseen, so no remnant was left.

**Fix.** A mark or a foreign suffix that ends leaves a seam.

**Test.** `ShiftingCutsTest`.

**Cost.** See [the rule](../cuts.md#cost).
