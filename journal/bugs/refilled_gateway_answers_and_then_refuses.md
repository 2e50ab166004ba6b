# A refilled gateway answered, and then refused for a moment

The independent check of the members' fixes found it. `restarts_let_old_snapshot_outvote_saved_update` failed at its last look in two runs of four.

**Cause.** The first guess was that the script's wait ends during the refill. But it ends only once all five give the same reply. By reading: a gateway that was found old always gave up its floor, even if it had never had one. After its refill it passed queries to a peer, then joined, and refused until one more read through the log had ended.

**Fix.** A process that has had nothing to do with a leader has no floor to lose, and starts as one with an empty folder does.

**Test.** `OneFolderTest.aSnapshotThatIsFoundOutBeforeItMeetsALeaderHasNoFloorToLose`. The script, unchanged, then passed four runs of four.

**Left.** One that had met a leader still waits for that read, as it may have a floor.

## What an independent check then tried

An independent check read the ways to a floor, and found none that does not first set `metLeader`. It ran no trial of its own.
