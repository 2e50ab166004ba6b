# The upgrade test failed on an alarm that had just ended

Found by a run of all tests on an overloaded machine.

**How it showed.** `UpgradeIT` found `gateway-down` about the gateway that it had just restarted, as reported by another.

**Cause.** That restart took over 3 s, so the alarm was true. A gateway judges its alarms once a second and its peers hear them later still, but the test read them at once.

**Fix.** The test was wrong. After each restart it now waits for that one alarm to clear everywhere. Its demand that no alarm stands is unchanged.

**An independent check reports:** "I read the change without running it, and judge that the test was wrong and is as strict in what it asserts."
