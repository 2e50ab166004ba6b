# A fork hides names that were merged before it

**Open.** Script: `checks/known/fork_hides_names_merged_long_before.py`. It has no id. Found by the independent check of [the mend that caused it](forked_parent_denies_merged_names.md).

**How it shows.** They miss until `adopt`, though F4 promises that the zone is served as it was.

**Cause.** A seam has no stamp, so a forked replica counts as behind all of them.

The mend stays, as a false denial is worse. A replica could note which seams it had reached before it parted. That has not been tried.

## A mend that was not merged

A feed's row noted the seams that the replica had reached before it parted, and spared those. A new case of `BranchesTest` and the script passed with it. It changes replicated state and turns misses into answers, and no independent check had tried it, so it was left out.
