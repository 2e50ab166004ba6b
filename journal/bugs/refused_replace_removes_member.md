# A refused replacement removed a member

Script: `refused_replace_removes_member`. Found by the independent check of the operator's tools.

**How it showed.** `member replace` with another member's name was refused after it had removed the old member.

**Cause.** The clash was found only by the step that adds.

**Fix.** The name and the address are each compared with those of the members that stay, before any step.

**Test.** `ClusterNodeTest.aReplacementByAnotherMembersNameRemovesNobody`.

**Cost.** None.

## What an independent check then tried

An independent check gave replacements with another member's address, its name, and both. Each was refused and removed nobody; the old member was down for the first. A right replacement then succeeded, and so did its repeat.
