# An update waited through a one-way cut

Script: `update_waits_through_one_way_cut`, K65. Found by an independent check.

**How it showed.** The leader's packets to one follower were dropped. That follower took each update, and let it wait for seconds.

**Cause.** A node reads a command's result from its own log, and could not tell a cut from an election, which is worth waiting for.

**Fix.** The node's own pre-votes tell it. A peer that still hears a leader refuses them in the present term. Once that has gone on for 200 ms, which is longer than two followers can differ about a dead leader, each such refusal shows a cut.
The waiting commands then fail as unavailable: the leader may have heard them. It ends its session as at any such failure, so it sends none of them again, and none can apply after a later one.
An update that had been applied just before the cut waited up to 60 s at the fence, as the code reads, for a view that would never come. Such reads are now refused too.
No message changed, so this also works beside 0.3.

**Test.** `UpdateWaitsTest.aFollowerThatCannotHearItsLeaderRefusesWithinASecond`. `anElectionRefusesNone` guards the other side. The fence's part has `FenceTest.aStrandedNodeRefusesTheReadsThatWaitForALaterView`.

**Cost.** A cut of between 0.7 and 5 s used to delay that node's updates, and now refuses them. If the leader that the node cannot hear was elected in a term that the node has yet to learn, the first refusal can still take 5 s.

**A failed attempt.** The first version kept a flag until the node had a leader again, and so went on refusing at once after that leader had died. `DiskFaultTest` noticed.

**Ways not taken.** A timeout alone would refuse updates in every slow election. Handing the lead to the third member would save the updates, but a follower that is deaf to all would then move the lead for ever.

**An independent check reports:** "I dropped the leader's packets to a follower 26 times, and upgraded followers replied within 0.9 s, but with the cut turned round updates still wait 5 s."
