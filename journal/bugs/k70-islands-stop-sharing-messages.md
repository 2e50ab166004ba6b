# Islands behind one relay were each sent a shared message again

K70. Found by the simulation, in seed 325179.

**How it showed.** Four islands shared the first 0.5 MB, and seemed to be sent the rest alone. Four times the bytes crossed a thin link.

**Cause.** The seed still fails on d09f6dc, so we printed each planned message and each resend there. The islands never fell out of step: every message of the backlog was planned once for all four. The source then sent the same fragments again to each, while 390 shared packets still waited in its own custody. Its timer starts when fragments have left custody, but it looked only at the island's own queue, and shared packets wait in another. The copies then took turns with the shared queue, which made more fragments overdue.

**Fix.** `RetransmitTimer` also waits for the shared queue on the island's way. With a cut-down form of that added, the seed passes on d09f6dc. It still sends some fragments again there, which we did not trace.

**Test.** `CircularTest.whatStillWaitsInTheSharedQueueIsNotSentAgainToEachIsland`, in which a message for two islands waits behind one for two others. Without the fix it is sent again to each.

**Cost.** A fragment that a custodian did lose is sent again only once the shared packets that were queued with it have left.

**Wrong guesses.**
- We first looked for islands that fall out of step, with 0.8 MB to four islands over equal links, staggered contacts, unequal rates, and loss. That took at most 1.35 times the bytes for one island.
- The first test cut the islands' way back, to make acknowledgements late. The relay then found them silent and delivered nothing, with the fix or without.

## What the independent checks tried

The independent check only read this change, and found no fault.
