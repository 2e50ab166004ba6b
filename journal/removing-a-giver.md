# Removing the island that gave a zone away

**The problem.** Only a zone's old island keeps [its tail](subscribers-through-a-move.md). Its removal was [refused only by the taker](bugs/removing_the_giver_skips_serials.md), which knows the followers. Any other authority removed it unasked.
The script `third_island_removes_giver_and_skips_serials` showed a subscriber that lost ten of ten transactions, in 6 runs of 7. It is a race between the removal's news and the tail, so `RetirementTest` asks for the verdict directly.

| option | verdict |
|---|---|
| The taker fetches the tail, and the giver keeps nothing. | Not built. It would replace most of `Partings`, and each move would wait until every follower had been upgraded. |
| The authority follows each giver's list, and refuses while that names a tail. | The first plan, dropped on reading. Tails are named only in a list that adds or removes a zone, so the last tail's end is never told, and a hub at 0.6 would not pass on a fix. It also puts heartbeats on idle links for good, and cannot say who is awaited. |
| The authority asks when the removal is ordered. | Every removal would fail once, and a giver that was switched off after a finished move could never answer. |
| The authority asks when it hears of the deed, and the giver answers again when the answer changes. | Chosen. Two short messages a move, and one for each change. |

**Which answer counts.** A deed and an answer travel apart, and a site's excerpt may never hear of later moves. So the giver's own view of the deeds is no test. The question carries a sum of the deeds that the authority knows, and the answer repeats it. `anAnswerFromBeforeTheLastDeedDoesNotCount` guards that.

**Subscribers that lack nothing** stay in the tail until they say so, and were asked only once an hour. The authority's question now has the giver ask them at once. A refused removal repeats the question, which also mends one that a restore has lost.

**What went wrong.**

- The first version took an authority's own list of followers for current. A giver keeps that list for up to an hour after the zone has left, so it now counts only at the holder.
- It left out the tails of zones that had come back to the giver. The simulation then found an authority that had not heard of the return, and would have removed it.

**Cost.** A giver that runs 0.6, or went silent before it was asked, needs `--accept-loss`. That is not so if the authority is the holder and has no follower left, which is the usual case in a fleet.
