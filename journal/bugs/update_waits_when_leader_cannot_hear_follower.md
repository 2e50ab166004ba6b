# An update waited when the leader could not hear its follower

Script: `update_waits_when_leader_cannot_hear_follower`, the rest of K65. Found by the independent check of the cluster's fixes.

**How it showed.** Only a follower's packets to its leader were dropped. That follower passed `/healthz`, and let each update wait for up to 5 s before it refused it. Nothing was lost.

**Cause.** [The fix for the other direction](update_waits_through_one_way_cut.md) learns of a cut from refused pre-votes. A follower that hears heartbeats asks for none.

**Fix.** With each heartbeat, the leader tells a follower whose last reply is 400 ms older than a majority's. The follower then refuses as in the other direction. A leader that is slow or deaf itself has no such majority, and says nothing.
The follower believes it only after it has heard the leader without a break for 400 ms, since after a pause the word may be old. The message is new, so it is sent only in format 4.

**Tests.** In `UpdateWaitsTest`: `aFollowerThatItsLeaderCannotHearRefusesWithinASecond` and `soItDoesOnAnIdleIsland` failed on every seed without the fix. `aLeaderThatHearsNobodyMakesNoFollowerRefuse` and `aFollowerThatWasPausedRefusesNone` guard the other side.

**Cost.** A cut of between 0.6 and 5 s used to delay that node's updates, and now refuses them. A follower that is down is sent one more small message with each heartbeat. Until the island is in format 4, the wait is as before.

**A way not taken.** Forwarding by another peer would get the command into the log. But a leader sends no entries to a follower that stays silent, so that follower could not read the result.

**An independent check of the fix reports:** "Its script passes, with 0.71 s for the slowest update. A follower with a link cut down to 10 Mbit/s or with syncs of 300 ms refused nothing, and with syncs of 700 ms it timed out after 5 s as before the fix."
