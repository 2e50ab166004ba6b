# The wait for a hub began early (seeds 40002402 and 72004670)

The simulation found it: an island rejoined a hub 42 minutes after it had left, where it should wait an hour.

**Cause.** The wait began at the island's agreed time, which moves about every 10 real seconds, and ended by the leader's clock, which runs on. So it was up to 10 s short, and 33 minutes at a lab's speed of 200.

**Failed attempt.** The check `SourceChanges` was loosened by that lag. From a speed of 360 it could no longer fail. The independent check of answers objected, and the check is again as it was.

**Fix.** `Sources.turnToOrigin` begins the wait at the moment when the command was proposed, which the log records too. This changes a replicated rule, and costs nothing.

**Test.** `SilentHubTest.aHubThatWasLeftIsAvoidedForAWholeHour`. Without the fix, its four cases had 0, 9, 34 and 59 minutes left. Seed 40002402 fails at 4e555b16f, and passes there with the fix alone. Seed 72004670 shows nothing any more: it passes the strict check without the fix, even at the two commits just before the loosening that were tried (a7a2f93c6 and fca67133a).
