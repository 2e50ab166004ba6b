# Comparing fetched names before a hub's copy replaces them

**The problem.** An origin that resumes from a snapshot of its memory begins no run, so only hash chains show its fork. A hub's copy could replace names of the lost branch while the origin was silent. [The last mend](bugs/hubs_copy_replaces_lost_names.md) kept the names aside and raised the alarm late, but hosts were already shown the other branch. `WholeForOthersTest.evenIfThatOriginResumedFromASnapshotOfItsMemory` was an expected failure.

| option | verdict |
|---|---|
| Decline every such copy until the origin has answered. | It costs a round trip to the origin at each subscription, and the hub can often tell. |
| Compare the very version that the copy replaces. | Replies keep moving a busy zone on, so its copy might never be taken. |
| Take the copy if the names' stamp is in a run that has ended. | No proof: the new branch passes the same positions of that run. |
| Let the copy come, and put it off only if nobody has answered by then. | Chosen. The hub now says too when it has compared the names, and a reply that moves them on counts as an answer. |

A copy that is put off is declined in a new session, so the origin's other zones go on.

**Cost.** This reverses an earlier choice. An island that has fetched names, is cut off from their origin, and subscribes through a hub whose history does not reach them, no longer fills by itself. It serves its names, raises `feed-stalled` and names `refill`. The copy then crosses the link twice. Four tests that expected the copy at once now give `refill`, or let the origin answer.

## An origin that goes back just after it has answered

That answer was about the past, so a copy from after the rollback still replaced the names. No earlier question can exclude that. The proof has to be about the copy itself.

| option | verdict |
|---|---|
| The origin remembers who asked, and answers again whenever it makes a copy. | More replicated state, nothing for an origin at 0.6, and the names may have moved on meanwhile. |
| Each copy carries the checks of its last few hundred versions. | A busy zone outruns any fixed number, and every small copy pays. |
| The origin begins a new run at each question. | Subscribers could then fill its timeline. |
| Put off every later copy until one answer names both it and the names. | Sound, but built alone it starved: with an edit every 150 ms, a hub put off 200 copies in a row. Each was two transactions ahead of its names. |
| The same, but first wait up to 5 s for the names to reach the copy. | Chosen. |

The origin seals a changed zone within 250 ms, so the reply that reaches the copy's version is already on its way. A copy that is no later than the names needs nobody's word: it is withheld until it reaches their sequence, and its chain must then be theirs (`Branches.hasPassedElsewhere`). That check was missing too, since only stamps were compared there. An answer from the copy's own sender still counts, as that island's replica is one chain.

A wrong guess: the wait was first put only on the bulk lane, where large copies are parked anyway. Small copies come on the quick lane, and those were the ones that starved.

**Cost.** In a busy zone, the origin's other zones wait for that reply, as a rule under 250 ms. If no reply comes, the copy crosses twice.

**Tests.** In `WholeForOthersTest`: `andEvenIfItDidSoJustAfterItHadComparedThem`, `aCopyThatIsBehindTheNamesIsNotShownIfItPassesThemOnAnotherBranch` and `aBusyZonesCopyIsNotPutOff`.
