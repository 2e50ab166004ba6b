# A mistaken replacement removed a member of an island that had grown

Script: `replace_on_grown_island_only_removes`. Found by the independent check of the serial and storage fixes. [An earlier fix](replace_by_a_member_only_removes.md) had caused it.

**How it showed.** An island grew from one to three. At its second gateway, `member replace earth-3 earth-1` removed the sound earth-3.

**Cause.** That gateway's config has two members, so the island looked one step into a replacement for good.

**Fix.** An odd island counts as half done only if the config also lacks the new member.

**Test.** `ClusterNodeTest.anIslandThatGrewRefusesAReplacementByAMember`. Without the fix it got no refusal.

**What it left.** With the names the other way round, the config lacks the new member, just as in a replacement that is half done. [A note in the log](replace_by_latest_member_only_removes.md) has since taken the place of this rule.

**An independent check reports:** "Its script passes, but with the names the other way round a sound member is still removed (replace_by_latest_member_only_removes)."
