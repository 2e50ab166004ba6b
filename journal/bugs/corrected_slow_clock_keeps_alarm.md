# A slow clock that was set right after a boot left a false alarm

Script: `corrected_slow_clock_keeps_alarm`. Found by the independent check of the record. Version 0.3.0 has it too.

**How it showed.** After an outage of 35 s a gateway started with its clock an hour slow, and the clock was then set right. `wrong-clock` stayed, and said that the island had followed a step forward.

**Cause.** `Timekeeper.judge` took the correction for a wrong step, and the outage for the island having followed it.

**Fix.** If a clock began behind the island's time, the steps that first brought it into agreement do not count. Later ones do.

**Test.** `ClockTest.aSlowClockThatIsSetRightAfterAnOutageKeepsNoAlarm`, which fails without the fix.

**Cost.** If most clocks start behind and are then set too far forward, no alarm says so. That looks the same as a longer outage.
`ClockTest.slowClocksThatAreSetTooFarForwardAfterAnOutageAreNamed` is expected to fail, as `slow-clocks-set-too-far`.

**Why the island cannot mend that.** Take an outage of 3 hours, clocks that start a day slow, and a step of two days, which leaves them a day fast. Then take an outage of 27 hours, clocks that start two days slow, and the same step, which sets them right.
In both the clocks start 21 hours behind the island's last time, and end 27 hours ahead of it. The log, the clocks and the monotonic timers read the same, so any rule alarms in both or in neither. The first needs the alarm, and in the second it is the false one of this bug.
The fix stays, since a clock that boots slow and is then set right is ordinary, and the other case takes two faults on a majority. Clocks that simply start a day fast after an outage raise no alarm either. Only a time from outside the island could tell the two apart.

**What has no fix.** If most clocks start slow by less than the outage, they look right, and the correction gives the same readings as a wrong step after a shorter outage. The alarm then stays for a day, or until `accept-clocks`.
`ClockTest.clocksThatStartSlowByLessThanTheOutageKeepNoAlarmOnceTheyAreRight` is expected to fail, as `slow-clocks-set-right`.

**An independent check of the fix reports:** "The script passes, as do a correction just after the start and one in two steps. A later wrong step still raised the alarm, which cleared when it was undone."
