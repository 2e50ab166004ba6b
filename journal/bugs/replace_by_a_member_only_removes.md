# A replacement by a member only removed the old one

Script: `replace_by_a_member_only_removes`. Found by the independent check of the disk fixes.

**How it showed.** After one replacement on an island of three, `member replace earth-2 earth-4` with the member earth-4 left two members. `replace nobody earth-4` succeeded too.

**Cause.** The fix of `interrupted_replace_is_half_done` took an order for a repeat if the config, as read at the start, had the old name and lacked the new. That stays true after a finished replacement. It also never asked whether the old name had been a member.

**Fix.** An odd island counts as half done only if it is one member off from the config, in the direction of the step that would have been taken. An old name that is no voter must be in the config, or have been a voter since the gateway started.

**Test.** `ClusterNodeTest.anEarlierReplacementDoesNotExcuseAMistakenName` and `anIslandOfTwoRefusesAMistakenOldName`. Without the fix neither got its refusal.

**Cost.** A gateway that has never known the old name refuses a true repeat; `member add` finishes it. On an island of two or four, an order that named two members still removed the first (`replace-on-an-even-island`). [A note in the log](replace_by_latest_member_only_removes.md) has since taken the place of this rule.

**Wrong guess.** Comparing with the config on even islands too was written and dropped. The new node's config lists both the old and the new member, so a true repeat would have been refused there.
