# A restore under a slightly slow clock showed an older serial (M15)

Found by reading the limits, which called it impossible.

**Cause.** `resume` made up for a slow clock only from five minutes on, so that the serials which `restore` prints would usually be those served.

**Fix.** It does so from the clocks' tolerance of 30 s on. Below that no clock counts as wrong, and that stays a limit.

Adding five minutes to every restore's ceilings was weighed. It only moves the line, since the earlier restore would have added them too.

**Cost.** If the gateways start over 30 s after the restore, the served serials are above the printed ones, by ten a second. The runbook now has them read after `resume`.

**Test.** `CeilingsTest.soDoesOneWhoseClockIsSlowUntilTheResume`, with a clock that is two minutes slow.
