# The test of full disks assumed that all nodes stop together

`FullDiskIT`. Found when it failed once while other fixes were being checked.

**How it showed.** With all three disks full, an HTTP lookup at one gateway timed out. Its log had stopped 3 s before the others'.

**Cause.** The test was wrong. A full disk still takes writes until the log's last page is used up, and each node has a different remainder. The other two went on applying another island's updates. The first was then behind for as long as its disk stayed full, and a gateway that is behind passes UDP queries on, but refuses HTTP lookups after 5 s. That is right: its own view would show an older serial.

**Fix.** A node is excused from the HTTP lookups only if it has left the log and both others have applied more, and it may still give no wrong answer or ticket. Every node must now also answer over DNS in every round. A new case fills one disk first, and requires that this node is left behind, which confirmed the cause.

**Cost.** The test takes about 40 s more.
