# A corrected clock freshened a failing outside name

Script: `clock_set_back_freshens_failing_outside_name`, KW10. Found by reading, in [the design of ages](../ages-without-clocks.md).

**How it showed.** A name went stale alone under a fast clock, and turned fresh when the clock was set right.

**Cause.** Only the zone's time was set back, and not the time in the name's own records.

**Fix.** `OutsideZone.setBack` corrects those too, each as a new serial. That includes the times that were dated two bounds back to mark a name stale.

**Test.** `OutsideTest.aFastClockThatIsSetRightFreshensNoNameWithATimeOfItsOwn`, seen to fail without the fix.

**Cost.** A name that began to fail within two bounds before the clocks went wrong may read too old by their error.

**What is left.** A zone at its ceiling can make no serial, so its names' own times stay as they are.

## What an independent check then tried

An independent check ran the script, and the name stayed stale at its true age. By reading, the correction depends on replicated state alone.
