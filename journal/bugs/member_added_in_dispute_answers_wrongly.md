# A member that was added in a dispute answered wrongly

Script: `member_added_in_dispute_answers_wrongly`. Found by the independent check of [the fix that lets members change in a dispute](disputed_member_cannot_be_removed.md).

**How it showed.** The leader of two was the wrong one, and both refused. A third was added, copied the leader, and served the wrong record for about 4 s. A wrong member that was restarted did the same. A restart could also end a dispute about a later slice, since a new leader began with the first.

**Cause.** A node's doubt, and the slice that showed it, were only in its own memory, and began empty.

**Fix.** A greeting names the parts in which its sender has seen a difference, and the slice. A node whose state no comparison has confirmed since it was opened refuses those parts too, and has that slice compared if it leads. It keeps the doubt while that peer is silent.
The greeting comes before the node can answer: a leader in a dispute greets before it replies to a returning node, and every node greets when it learns of a new leader. The new bytes come last, where earlier versions do not look, and there is no doubt before format 4.

**Tests.** In `AstrayTest`: `aMemberThatIsAddedInADisputeShowsNoWrongRecord`, `aWrongMemberThatRestartsInADisputeShowsNoWrongRecord` and `restartsInTurnEndNoDisputeInALaterSlice`. Every case failed without the fix.

**Cost.** A sound member that returns to a dispute refuses until a comparison confirms it, which needs all members, or two that are no copies.

**Limit.** If every member that has seen the difference is down or restarted at once, it must be found anew.

**Ways not taken.** Allowing only removals would have left the refill and the restart. Having confirmed members take doubts too would let one wrong member that misses a digest stop a sound majority.

**An independent check of the fix reports:** "Its script passes. In a dispute of two I also restarted the right member and then the wrong one, and all 959 replies were refusals."
