# Names that were merged by `hide` are denied by a new subscriber

Script: `checks/known/kept_copy_denies_names_merged_by_hide.py`. **Open.** Found by the independent check of [the rule for cuts](../cuts.md). It has no id in `KNOWN-BUGS.md`.

**How it shows.** A name is added to the parent, and the child zone is then hidden. A new site denies the name until it has caught up, which took 25 s at 64 kbit/s.

**Cause.** `Seaming.beforeListing` adds no seam for a hidden cut.

**To try.** Add the seam, since the fold that follows takes its name out.
