# A full copy replaced a forked partial replica unseen

Script: `copy_replaces_forked_partial_unseen`. Found by the independent record of mixed versions and hubs.

**How it showed.** An origin went back in a blackout, and an island behind a hub subscribed to the zone. The hub took a copy of the other side of the fork, and showed two contents for one serial with no alarm.

**Cause.** `Replicas.install` compared only epochs and sequences, and the origin's answer to a comparison was ignored once the zone was whole.

**Fix.** From format 4, a copy at the partial replica's own version must have its hash chain, or else the zone has forked. Any copy is put off while the origin is known to have gone back and has yet to answer the comparison. That second rule was tried alone first, and the script still failed, probably because the copy comes before any reply has shown that the origin went back.

**A copy of another version** that came before such a reply was still taken (`later-copy-over-a-fork`). So an opening or a widening now carries the heads of the partial replicas that it wants whole, where version 0.3 does not look (`Witness`).
An upstream that has another history there says so, and sends nothing more in that session. A hub may lack the history, so the origin is asked too.

**What is left.** A head that is older than the history which the origin keeps cannot be compared. A hub that already has a copy, and no history back to the head, may send it before the origin has answered (`hubs-copy-over-a-fork`, in `WholeForOthersTest`). Waiting for that answer would keep every such copy from an island that is cut off from the origin.

**An attempt at that was taken out.** A hub whose history began after the head paused that one zone and said so. The subscriber opened a new session once a reply of the origin had moved its head.
The known test then passed, and with no fork the zone filled once the origin was heard. But an island with no fork, whose names were one transaction older than the hub's copy, got no copy while the origin was cut off.
Nor did it end the bug: when the origin had gone back three transactions and made one, the hub's copy was behind the head, and still replaced the names. Pausing then too would hold up every island whose hub is merely behind.

**Test.** `WholeForOthersTest.aCopyWithAnotherHistoryAtTheSameVersionIsAFork`, `aCopyDoesNotReplaceNamesThatAwaitAComparison`, `aCopyWithAnotherHistoryAtALaterVersionIsAFork` and `soIsOneThatAHubPassesOn`.

**Cost.** A copy that is put off is sent again, and `feed-rejected` may show until then. The origin's other zones wait for the new session too. An opening or a widening grows by about 12 bytes for each such replica.

**An independent check reports:** "I had a rover subscribe through a hub after the origin went back, with a fork at the same version, at a later one and with no fork, and then adopted; both forks raised the alarm, the third raised none, and the rover got its copy each time."

**An independent check of the fix reports:** "Through a hub, with 0.3 as hub, as origin or as subscriber, and all on main, a fork raised the alarm and kept the fetched name while another zone flowed. With no fork, through a 0.3 hub, the copy came with no alarm."

**In 0.5.** [Timelines](../timelines.md) replaced `Numberings` and `Witness`, and ended most of what was left open here. Their stamps show a fork only if the origin began a new run.

**Still open.** An origin that resumes from a snapshot of its memory begins none, so `hubs-copy-over-a-fork` is still expected to fail. While that origin is silent, the subscriber sees a later version of the same run, and the hub has no history back to the fetched one.
It sees the same with no fork, so only waiting for the origin could tell the two apart. That would keep the copy from an island that is cut off, which `theyAreDroppedOnceTheOriginHasConfirmedThem` requires it to get. The replaced names are kept, and the alarm comes once the origin answers.
