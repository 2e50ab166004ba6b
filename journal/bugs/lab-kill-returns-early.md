# `lab kill` could return while the gateway still held its folder

It has no script and no id. CI found it, on 29a9965d.

**How it showed.** `UpgradeFrom05IT` killed a gateway, opened its data folder, and was told that the folder "is in use by a running node". The same commit had passed before.

**Cause.** The lab knows its process by the command line in `/proc`. `Files.readAllBytes` reads one byte of such a file, and then the rest. A killed process loses its command line at once, but its locks and ports only after its memory is freed. If the line went between the two reads, the lab saw one byte, took that for a stranger's process, and so called its own ended. A process that was replacing its program, as in a hand-over, could be missed in the same way, and then was not killed at all.

**Fix.** `LabProcess` takes the line in one read, which gives all of it or nothing.

**Test.** `LabProcessTest` asks without a pause. Without the fix, 178 of 600 kills gave CI's very message, and a process that replaced its program was missed within a tenth of a second. With it, none of 600 kills did, nor any of a million looks. A race cannot be forced, so the test can pass by luck without the fix, but cannot fail with it. `UpgradeFrom05IT` is unchanged.

**Cost.** None.

**A wrong guess.** The first 30 kills all passed without the fix, which nearly cleared this cause. The window is met far more often once Java has compiled the loop.

**Elsewhere.** Nothing else in the product reads another process's files in `/proc`.

## What an independent check tried

An independent check read the change, and killed and started a lab's gateway eight times. It held no file after any `lab kill`, and `lab down` left no process. It found no fault, though so few kills would seldom meet the race.
