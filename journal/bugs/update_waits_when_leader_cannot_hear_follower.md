# An update waits when the leader cannot hear its follower

Script: `update_waits_when_leader_cannot_hear_follower`, what is left of K65. Found by the independent check of the cluster's fixes. **Open.**

**How it shows.** Only a follower's packets to its leader are dropped. That follower passes `/healthz`, and lets each update wait for up to 5 s before it refuses it. Nothing is lost.

**Cause.** [The fix for the other direction](update_waits_through_one_way_cut.md) learns of a cut from refused pre-votes. A follower that hears heartbeats asks for none.

**Why it is open.** No fix was tried. The follower could give up when the leader's greetings say that it is not heard, or could forward by another peer. The first needs a new signal that a slow leader does not give. The second changes the order in which commands arrive. Both need long tests beside 0.3 members.
