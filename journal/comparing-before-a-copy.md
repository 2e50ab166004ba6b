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

**What is left.** An origin can go back just after it has answered. No earlier question can exclude that, so the names are still kept aside until it has compared their last version. `andEvenIfItDidSoJustAfterItHadComparedThem` is an expected failure.
