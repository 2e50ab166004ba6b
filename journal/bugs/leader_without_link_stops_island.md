# A leader without its link stopped the island

Script: `leader_without_link_stops_island`. Found by an independent check.

**How it showed.** The leader alone lost its way to the station, and nothing left.

**Cause.** Only the leader sends, and nothing passed the lead on.

**Fix.** Followers' notes show who hears a neighbour. If that stays silent for a round trip after a follower has heard it, the follower takes the lead (`OwnFault`). The wait keeps the end of an ordinary cut from moving it. The update took 37 s.

**Tests.** `OneMachineTest.aLeaderThatCannotSendPassesTheLeadOn`.

**Cost, and what was rejected.** A leader that hears but cannot send looks like a neighbour that hears nobody. So such a neighbour also moves the lead, at pauses that double from an hour to a day for each gateway. The first version kept a pause for each neighbour, so a fleet's broken links would have kept the lead moving.
