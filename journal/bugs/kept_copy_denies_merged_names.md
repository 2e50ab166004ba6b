# A new subscriber denied merged names

Found by the independent check of zones and names, on real processes, with the script `kept_copy_denies_merged_names.py`.

**Cause.** It was given a kept copy from before the merge, beside a list from after it.

**Fix.** The list carries a seam, and a copy from before that gets a remnant.

**Test.** `ShiftingCutsTest` and `CutsTest.aReplicaBehindFoldedSeamsAnswersWhatItHasAndDeniesNothing`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check saw a new site miss, and never deny, after a merge by `zone remove`. When the cut ended by `hide` instead, the new site denied the merged name for 25 s, because a hidden cut leaves no seam (`kept_copy_denies_names_merged_by_hide`).
