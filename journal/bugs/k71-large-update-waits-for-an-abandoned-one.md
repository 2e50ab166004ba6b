# A large update waited for one whose gateway ran out of disk

K71. Found by the simulation, in seed 417154.

**How it showed.** A member's disk filled while it handed in a large transaction. Two seconds later another was given to the leader, and took 13 s.

**Cause.** An island stages one large transaction at a time, and dropped a silent one only after about 15 s. That this was also the seed's cause is likely, but was not traced. The seed had begun to pass before the fix.

**Fix.** From format 4 the leader drops a silent one after 2 s if another waits. So that this harms no gateway that was only slow, a dropped upload begins again, up to three times.

**Tests.** `AbandonedTransactionTest.aLargeUpdateDoesNotWaitForOneWhoseGatewayRanOutOfDisk` was the expected failure, with the same limit. `oneWhoseGatewayWasOnlySlowBeginsAgainAndAppliesOnce` covers the other side.

**Cost.** A gateway that stalls for 2 s while another's upload waits sends its pieces again.

**A failed attempt.** The uploader proposed the drop itself when it found its disk full. The test still failed, presumably because a node with no room at all has left the log by then. It would not have helped with a killed node either.

## What the independent checks tried

The independent check paused a gateway for 4 s soon after it was sent a large update, while the other two were each sent one, in a half-upgraded island and twice in format 4. Every update was acknowledged and raised its serial once. It did not confirm that the pause fell inside an upload.
