# An old note hid a published zone again

Script: `old_note_hides_published_zone`. Found by the independent check of the fixes for hiding. [The fix for restores](restore_publishes_hidden_zone.md) caused it.

**How it showed.** After a backup, Earth hid a zone and published it again while Luna was cut off. Earth was restored, and Tharsis returned the later note. When Luna was next heard it returned the earlier one. Earth hid the zone with no order, and Tharsis denied its names.

**Cause.** Only the replicated state knew when a pattern was published, and a restore takes that back.

**Fix.** A note also says when each pattern was published, and `Hiding.recall` learns those times. The island's next note passes them on, so they outlive a second restore.

**Test.** `HidingTest.anOlderNoteHidesNothingThatARecalledNoteHadPublished`, also with a second loss. Without the fix the older note hid the zone in both cases.

**Cost.** A note is longer by the published patterns, of which there are at most 1,000. Notes exist only in format 4.

**Not covered.** If the earlier note comes first, the zone stays hidden until `publish` is repeated, just as when the backup itself hides it. No note publishes a zone: the operator may have seen it hidden and written to it since.

**Rejected.** Ignoring every note that is older than the latest one recalled. A restored island can write a note before it has heard of an earlier order, and that note would then cancel the order and publish the zone. `aLaterNoteThatNeverKnewOfAnOrderDoesNotOutrankIt` guards this.

## What the independent checks tried

The independent check repeated the script, also with 990 published and 990 hidden patterns of about 200 characters in the notes. The published zone stayed published, and all 990 hidden patterns came back after the restore.
