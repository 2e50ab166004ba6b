# A full copy replaced a forked partial replica unseen

Script: `copy_replaces_forked_partial_unseen`. Found by the independent record of mixed versions and hubs.

**How it showed.** An origin went back in a blackout, and an island behind a hub subscribed to the zone. The hub took a copy of the other side of the fork, and showed two contents for one serial with no alarm.

**Cause.** `Replicas.install` compared only epochs and sequences, and the origin's answer to a comparison was ignored once the zone was whole.

**Fix.** From format 4, a copy at the partial replica's own version must have its hash chain, or else the zone has forked. Any copy is put off while the origin is known to have gone back and has yet to answer the comparison. That second rule was tried alone first, and the script still failed, probably because the copy comes before any reply has shown that the origin went back.

**Still open.** A copy of another version that comes before such a reply is still taken: `WholeForOthersTest.aCopyWithAnotherHistoryAtALaterVersionIsAFork`, the known bug `later-copy-over-a-fork`. It holds the replies back. On real gateways, three runs of the script with one more update all raised the alarm. Closing it needs the partial replica's head in the request for a copy, or a comparison before every such copy. Neither has been tried. The head could follow the body of an opening or a widening, where version 0.3 does not look. A hub may lack the history, so the origin must be asked too.

**Test.** `WholeForOthersTest.aCopyWithAnotherHistoryAtTheSameVersionIsAFork` and `aCopyDoesNotReplaceNamesThatAwaitAComparison`.

**Cost.** A copy that is put off is sent again, and `feed-rejected` may show until then. The origin's other zones wait for the new session too.

**An independent check reports:** "I had a rover subscribe through a hub after the origin went back, with a fork at the same version, at a later one and with no fork, and then adopted; both forks raised the alarm, the third raised none, and the rover got its copy each time."
