# A fast clock at the origin hides the time that a change spent at a relay

Script: `fast_origin_clock_freshens_what_a_relay_held`, in `checks/known/`. Found by the record that was judged against every promise. **Open.** No fix has been tried yet.

**How it shows.** Earth's clock is a day ahead. Its zone has a staleness bound of an hour, and Tharsis holds it whole. Earth hands an update to the orbiter, its link goes down, and it changes the name again. Twenty hours later the orbiter has its planned contact with Tharsis, and passes on what it holds. Tharsis gives the address that was replaced 20 hours ago with an age of seconds, and no stale mark. It raises no alarm about clocks.

**Cause, from reading.** Heartbeats.vouch caps a heartbeat's time at its arrival less the shortest light time (FeedTopology.lightMs), which leaves out all time in custody. The plan shows that nothing could have come sooner, but is not consulted. ReplyReader.take has the same gap.
