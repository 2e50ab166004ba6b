# A stamped upload into a busy zone waits for renewals

Script: `stamped_bulk_waits_for_renewals_in_busy_zone`. Found by the independent check of delayed changes. The mend of killed clients brought it.

**How it shows.** 60,000 updates beside a writer of other names take 11.5 s with two renewals a second, and 3.8 s by the command. They took 1 to 3 s.

**Cause.** `LastChanges.mayUndo` gives up above 1,000 names, and a batch has up to 10,000. Each batch then waits until its client shows that it lives.

**Fix.** Each log entry now stores one row with the hashes of the names that its small updates changed. A batch is tested against the rows since its stamp, and only the names that they hold are looked up. The script's upload takes 1.2 s beside the writer, and 0.9 s alone.

A ring of recent names in memory was built first, and passed the script. It went when [the log took over the test](../delayed-changes.md#first-tries), since a command may read only replicated state.

**Cost.** One more row for each log entry with updates. Hashes have 8 bytes where they had 4, so two large uploads no longer collide.

**Test.** `StampsTest.norDoesALargeBatchOfOtherNames`.
