# A leader without its link stopped the island

Script: `leader_without_link_stops_island`. Found by an independent check.

**How it showed.** The leader alone lost its way to the station, and nothing left.

**Cause.** Only the leader sends, and nothing passed the lead on.

**Fix.** Followers' notes show who hears a neighbour. If that stays silent for a round trip after a follower has heard it, the follower takes the lead (`OwnFault`). The wait keeps the end of an ordinary cut from moving it. The update took 37 s.

**Tests.** `OneMachineTest.aLeaderThatCannotSendPassesTheLeadOn`.

**Cost, and what was rejected.** A leader that hears but cannot send looks like a neighbour that hears nobody. So such a neighbour also moves the lead, at pauses that double from an hour to a day for each gateway. The first version kept a pause for each neighbour, so a fleet's broken links would have kept the lead moving.

## What an independent check then tried

An independent check cut an island of three off in both directions five times, on a short link to a neighbour at 0.5.0 and on a thin link planned at 3 s; the lead never moved, and no update took over 0.6 s. A leader that lost its station after a rolling upgrade, or only its incoming datagrams with no station, passed the lead on within 35 s. A neighbour's one-way outage moved the lead three times in two minutes, and a real cable fault after that was not mended in 240 s (`deaf_leader_waits_out_its_pause`). Such a move also made a sound site with no listed address wait up to 77 s, or 276 s at 0.5.0 (`other_sites_outage_stalls_site_behind_nat`).
