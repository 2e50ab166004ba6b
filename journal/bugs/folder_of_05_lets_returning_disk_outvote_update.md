# A refill over a folder of 0.5 barred no earlier folder

The independent check of the members' fixes found it. Script: `folder_of_05_lets_returning_disk_outvote_update`.

**How it showed.** [A disk that came back](disk_that_comes_back_outvotes_saved_update.md) still outvoted a saved update on a switched island, if the disk that was refilled in its place was from before the upgrade.

**Cause.** The last 0.5 ran that folder and did the whole refill, without naming the new folder first.

**Fix.** When it is offered a checkpoint of a later format, it marks its folder as old and hands over. The new program keeps a folder that has this mark, so there is no loop. Backporting the naming would have put most of that fix into the pinned program.

The last 0.5 also raised a false `peer-protocol` for the new messages that its peers sent before they noticed its version. It now ignores those four kinds. That has no test of its own.

**Test.** `FormatSwitchTest.aFolderFromBeforeTheSwitchIsRefilledByTheLaterProgram`.

**Cost.** The leader writes one more checkpoint for such a refill.

## What an independent check then tried

An independent check restarted a gateway whose folder of format 5 had just been marked as old, beside peers of 0.5.0, of 0.5.0 and 0.5.1, and of the new program. Each time it was refilled within 7 s, with no loop of hand-overs, and the islands of 0.5 then switched. The bug's script passed.
