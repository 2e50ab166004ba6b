# The test of full disks assumed that all nodes stop together

`FullDiskIT`. Found when it failed once while other fixes were being checked.

**How it showed.** With all three disks full, an HTTP lookup at one gateway timed out. Its log had stopped 3 s before the others'.

**Cause.** The test was wrong. A full disk still takes writes until the log's last page is used up, and each node has a different remainder. The other two went on applying another island's updates. The first was then behind for as long as its disk stayed full, and a gateway that is behind passes UDP queries on, but refuses HTTP lookups after 5 s. That is right: its own view would show an older serial.

**Fix.** A node is excused from answering HTTP lookups only while it has left the log and both others have applied more. That is checked in every round, and the node is still asked in every round: it must answer rightly or say that it is not current, and give no ticket. Every node must also answer over DNS in every round. It may give no wrong answer, and may go unanswered for 5 s in all rounds together. A new case fills one disk first, and requires that this node is left behind, which confirmed the cause.

**Cost.** The new case takes about 40 s, and the whole test took 100 to 150 s on four cores.

**A bug behind a later failure.** The test failed in one of five runs, at a check that it has always had. Two nodes had left the log, and a lookup was refused with "cannot reach a majority" at a node that was not behind. The likely cause, found by reading, is that `LogIssuer` names the full disk only after a second, and passes on any failure of the log that comes sooner. The check stays, since a full disk must be given as the reason. `LogIssuer` now gives it for any failure of the log while the disk is nearly full (`TicketsTest.soItIsIfTheLogFailsAtOnceForWantOfAMajority`, which fails without that).

## What the independent checks tried

The independent check found the first replacement weaker than the old test: an excused node was not asked over HTTP again while the disks were full, and DNS could be silent for 90 s in each round. Both are mended above.

The independent check read the change to `LogIssuer` and ran `FullDiskIT` twice on three busy cores. All three cases passed both times, in 206 s and 160 s, which was too few runs to show that a failure of one in five had gone.
