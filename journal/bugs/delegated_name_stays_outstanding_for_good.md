# A delegated name stayed outstanding for good

Script: `delegated_name_stays_outstanding_for_good`. Found by the check of links, feeds and misses.

**How it showed.** Earth had a root zone from a file. A delegated name got its referral, was dropped, and was missed again. No request left, and the ticket stayed pending.

**Cause.** Two rules each left the end of the wait to the other zone. The delegating zone took any root for a resolver's, and the root, being whole, was chosen as the one that is sealed first.

**Fix.** From format 4, only a root that is not whole takes over the answer. Names that were stuck before cannot be told from others. So an island that holds names of such a root asks for all its outstanding names once more, when both it and that origin have format 4.

**Test.** `WaitingNamesTest.aDelegatedNameUnderAWholeRootZoneCanBeFetchedAgain`, in both formats and across the upgrade. Without the fix the name is still outstanding after its reply.
The test's first version lacked the script's earlier miss of another name, and its second ticket was answered even in format 3.

**Cost.** At that moment a request that is on its way to such an origin is repeated.

## What the independent checks tried

The independent check ran the script again, and it passed. It also fetched a delegated name between islands of both versions, under a resolver's root.
