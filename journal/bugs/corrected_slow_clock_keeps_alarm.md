# A slow clock that was set right after a boot left a false alarm

Script: `corrected_slow_clock_keeps_alarm`. Found by the independent check of the record. Version 0.3.0 has it too.

**How it showed.** After an outage of 35 s a gateway started with its clock an hour slow, and the clock was then set right. `wrong-clock` stayed, and said that the island had followed a step forward.

**Cause.** `Timekeeper.judge` took the correction for a wrong step, and the outage for the island having followed it.

**Fix.** If a clock began behind the island's time, the steps that first brought it into agreement do not count. Later ones do.

**Test.** `ClockTest.aSlowClockThatIsSetRightAfterAnOutageKeepsNoAlarm`, which fails without the fix.

**Cost.** If most clocks start behind and are then set too far forward, no alarm says so. That looks the same as a longer outage.
`ClockTest.slowClocksThatAreSetTooFarForwardAfterAnOutageAreNamed` is expected to fail, as `slow-clocks-set-too-far`.

**What has no fix.** If most clocks start slow by less than the outage, they look right, and the correction gives the same readings as a wrong step after a shorter outage. The alarm then stays for a day, or until `accept-clocks`.

**An independent check of the fix reports:** "The script passes, as do a correction just after the start and one in two steps. A later wrong step still raised the alarm, which cleared when it was undone."
