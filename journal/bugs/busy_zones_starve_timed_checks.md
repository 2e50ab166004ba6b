# Busy zones starved a primary's timed checks

Script: `busy_zones_starve_timed_checks`. Found by the independent check of the clients and connectors.

**How it showed.** At a slow primary, many zones sent NOTIFY all the time. A quiet zone was never checked, and went stale with no alarm.

**Cause.** `Agenda` always started what was due at once before what a timer had made due.

**Fix.** Every fourth job is a timer's, if one is due.

**Test.** `AgendaTest.jobsThatAreAlwaysDueAtOnceLeaveTheTimersAShare`. Without the fix the quiet zone came last of 101.

**Cost.** While timers are overdue, as after a change of leader, NOTIFYs get three quarters of the checks.

**Way not taken.** Queueing a NOTIFY by its time of arrival is fair too. But a new leader makes every zone due, and a NOTIFY would then wait behind up to a million checks.

**A bug that the fix caused.** `dead_new_names_slow_sound_misses`: the resolver's agenda of new names got the share too, and gave every fourth place to a retry that hangs. Only a primary's agenda has the share now (`OutsideTest.newNamesGoBeforeTheRetriesOfThoseThatFail`).

## What the independent checks tried

The independent check ran the script again, which passed. It found that the timers' share also went to the resolver's retries of dead new names, so that under 400 of 1,000 sound misses were looked up in 28 seconds, where 0.3.0 took 8 for all (`dead_new_names_slow_sound_misses`).

The independent check repeated the script with 300 dead names, and all 1,000 sound names were asked for within 8 s. It read the change, and tried no further variant.
