# A stamped upload into a busy zone waits for renewals

Script: `stamped_bulk_waits_for_renewals_in_busy_zone`. Found by the independent check of delayed changes. The mend of killed clients brought it. **Open.**

**How it shows.** 60,000 updates beside a writer of other names take 11.5 s with two renewals a second, and 3.8 s by the command. They took 1 to 3 s.

**Cause.** `LastChanges.mayUndo` gives up above 1,000 names, and a batch has up to 10,000. Each batch then waits until its client shows that it lives.

**Plan.** Look up the whole batch, if the state loop can afford it, or read the zone's few changed names and test those against the batch. Nothing was tried.
