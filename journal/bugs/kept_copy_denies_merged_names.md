# A new subscriber denied merged names

Found by the independent check of zones and names, on real processes, with the script `kept_copy_denies_merged_names.py`.

**Cause.** It was given a kept copy from before the merge, beside a list from after it.

**Fix.** The list carries a seam, and a copy from before that gets a remnant.

**Test.** `ShiftingCutsTest` and `CutsTest.aReplicaBehindFoldedSeamsAnswersWhatItHasAndDeniesNothing`.

**Cost.** See [the rule](../cuts.md#cost).
