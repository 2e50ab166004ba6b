# A second unsubscription raised a false fork

Script: `second_unsubscribe_raises_false_fork`. Found by the independent check of the hubs' fixes. The fix of `hub_loses_held_names_in_blackout` caused it, and no release had it.

**How it showed.** A zone under updates turned partial, whole and partial again while its held names were still crossing a thin link. The island raised `forked-history`, and the replica froze until an adoption.

**Cause.** A finding does not say which comparison it answers. The answer to the first comparison ended the second doubt, and with it the knowledge that the head came from a feed. The next seal was older than that head, and was taken for a fork.

**Fix.** From format 4, a row in `OVERTAKEN` outlives the doubt, until a seal has reached the kept head. While the row is there, an older seal is refused and puts the zone in doubt again, so the origin's answer decides whether it has forked. No message changes.

**Test.** `WholeForOthersTest.theAnswerToAnEarlierComparisonIsNoFork`. `aForkIsStillFoundAfterTheAnswerToAnEarlierComparison` guards the other side.

**Cost.** At most one empty row for a zone. Each outdated finding can have the zone's held names sent once more.

**Not done.** Numbering the comparisons would match each finding to its question, but needs a new message. So a finding that comes when no doubt is open is still ignored.
