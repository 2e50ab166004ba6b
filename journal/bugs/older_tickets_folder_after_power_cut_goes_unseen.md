# An older `tickets/` went unseen after a power cut

Script: `older_tickets_folder_after_power_cut_goes_unseen` (K1). Found when the list of known bugs was tried.

**How it showed.** The power failed just after 2,000 tickets, and an older `tickets/` was put back. The gateway raised no alarm, and tickets that it had shown gave 404.

**Cause.** The note of the journal's newest record was written but not synced, [to save a wait](../damaged-files.md#an-older-tickets), so a power cut left it behind.

**Fix.** The note is durable before the record's tickets are acknowledged. Like the journal, it is overwritten in place, so its sync changes no metadata.

**Test.** `JournalFilesTest.anOlderCopyShowsEvenAfterAPowerCut`. The simulated disk now loses what was not synced of the note, and the test fails with a plain write.

**Cost.** Each group of new tickets waits for two syncs in a row, where it waited for one. We did not time it.

**Ways not taken.** Syncing both at once would save the wait. But the note could then be one record ahead after a power cut, and a copy that lacks just the newest record would have to pass.

## What the independent checks tried

The independent check read the change and found no fault in it. With a bit flipped in the journal's newest record, it found that `salvage` lost 50 of 2,000 tickets without a word (`salvage_is_silent_on_damaged_tickets`).
