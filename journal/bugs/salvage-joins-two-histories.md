# A salvage of a damaged log could join two histories

Found by reading the code.

**How it showed.** In a test that builds the log by hand. A new leader replaces a follower's last entries, and damage loses just those writes. The salvage applied the old leader's entries, and then the new leader's that followed them.

**Cause.** It stopped only where the term fell.

**Fix.** Each leader begins its term with an entry of its own. In a damaged log, a term that rises without that entry ends the replay.

**Test.** `DiskFaultTest.aSalvageOfADamagedLogJoinsNoTwoHistories`.

**Cost.** None.

**What it cannot see.** Lost writes that end exactly where yet another term begins. `salvage` still says that the log is damaged.

## What the independent checks tried

The independent check only read this fix, and found no fault.
