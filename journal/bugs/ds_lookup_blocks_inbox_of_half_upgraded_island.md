# A DS lookup held up an inbox in a half-upgraded island

Script: `ds_lookup_blocks_inbox_of_half_upgraded_island`. Found by the independent check of the fixes to denials, which caused it.

**How it showed.** The ticket was answered by format 3's rule and read by the new one, so it gave 503, and so did its inbox for up to five minutes.

**Cause.** Clients' lookups took the newest rules whatever the island's format. They missed a DS set that no command would ask for.

**Fix.** Each snapshot of the zones says whether the island asks for such sets (`Zones.seeksParents`), which it does from format 4. So every reader of a snapshot follows the commands' rule.
The snapshot does not hold the format itself: entering format 2 or 3 would then make a view that older members do not make.

**Test.** `ZoneAboveTest.inFormat3ClientsMissNoDsSetThatCommandsWouldNotAskFor`. Without the fix both cases miss.

**Cost.** Until its last gateway is upgraded, an island answers for DS sets as 0.3 does, with [that version's wrong denial](ds_denied_before_parent_is_known.md).
