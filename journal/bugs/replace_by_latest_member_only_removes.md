# A mistaken replacement passed for one that was half done

Script: `replace_by_latest_member_only_removes`, and `replace-on-an-even-island`. Found by the independent check of [an earlier fix](replace_on_grown_island_only_removes.md).

**How it showed.** `member replace` with the names of two members removed the first. That happened on an island of two or four, and at a gateway whose config lacked the second.

**Cause.** Nothing stored told [an interrupted replacement](interrupted_replace_is_half_done.md) from a mistake. The gateway guessed from the number of members and its config, and each of three rules guessed wrongly somewhere.

**Fix.** The guesses are gone. Once the new node is ready, the leader logs the old name and the new member, and only then is a step taken. An order whose old name is no member, or whose new one already is, counts as a repeat only if the leader has that note.
The note goes when the replacement is undone: when the old name is added again, or the new member is removed. The leader keeps the question, since the gateway that takes the order may be no voter yet.

**Tests.** In `ClusterNodeTest`: `anIslandOfFourRefusesAReplacementByAMember`, `anIslandThatGrewRefusesAReplacementByAMember` and `aReplacementThatWasUndoneExcusesNoOrder` failed without the fix. `aReplacementIsFinishedAtItsNewNodeAfterAPowerCut` guards the repeat.

**Cost.** A replacement takes half a second longer, and a mistaken one is refused only once a leader answers. The entry and two messages are new, so before format 4 a repeat is refused, as in 0.3, and `member add` or `member remove` finishes it. A gateway that has no state yet refuses the order.

**An independent check of the fix reports:** "Its script passes. Replacements worked during and after a rolling upgrade from 0.3, repeats were taken in format 4, and mistaken names were refused, also after a restore."
