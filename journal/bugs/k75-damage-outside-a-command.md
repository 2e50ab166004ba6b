# Damage that is met outside a command ends the gateway

**Open.** K75.

**How it shows.** The leader reads a zone's history to send it to a subscriber, and the read meets damage. The exception leaves the loop's task, which ends the process.

**Cause.** The store reports the damage, but the leader's own tasks do not catch what it throws.

**Test.** `simulation.KnownBugsTest.damageThatTheLeaderMeetsWhileItSendsHistoryEndsNoProcess`. The damage is a stand-in, `RottingDisk`, since caches decide when a real table is read.
