# An island restored with a plan that had ended stayed mute

Script: `restored_island_with_old_plan_stays_mute`. Found by the check of other checks' suspicions.

**How it showed.** Mars was restored from a backup whose plan had run out. Every Earth name missed there until the plan was changed again.

**Cause.** Earth remembered Mars confirming the later plan, and Mars had no contact on which to say that it had forgotten.

**Fix.** The same as for [a wiped relay](wiped_relay_with_old_plan_stays_mute.md): a silent neighbour is sent every statement.

**Test.** `LostStateTest.aRestoredIslandWhosePlanHasRunOutLearnsTheNext`. Without the fix, the update never reached Tharsis.

**Cost.** Nothing more.
