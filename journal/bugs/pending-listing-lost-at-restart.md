# A restart just after a suffix came back made a member differ

No script. Found by the simulation, in seed 45, where a member raised `astray`.

**How it showed.** A zone's suffix came back to its old island, and the island then lost power. After the restart one member's own zone list was a heartbeat behind the others'.

**Cause.** At the end of a log entry the own zone list is brought up to date, and then the feeds are matched to the federation. That second step dropped the replica of the returning zone, which made the list's mark of its move due for replacement. This was noted only in memory, and done in the next entry. A member whose checkpoint lay between the two never did it.

**Fix.** From format 4, which brought the marks, the list is brought up to date again after that step.

**Test.** `MoveTest.aSuffixThatComesBackLeavesNoWorkForTheNextLogEntry`. Without the fix, an empty log entry changes the stored feed. Seed 45 passes too.

**Cost.** None.

**A wrong guess.** The first test passed without the fix. Its old origin was a hub for the new one, so its patterns did not narrow, and narrowing is what drops the replica early.

## What the independent checks tried

The independent check read the change and saw that it waits for format 4. It did not run a suffix that comes back.
