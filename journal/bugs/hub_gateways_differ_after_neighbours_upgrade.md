# A hub's restarted gateway sent a message that its peers did not

Script: `hub_gateways_differ_after_neighbours_upgrade`.

**How it showed.** Mars passed Earth's zones on to Luna, and Earth had hidden one. Luna was upgraded from 0.3 while Earth was not heard. A gateway of Mars that then restarted raised `astray`, again after every refill.

**Cause.** At the end of a log entry, a hub sent the origin's hiding note for each feed that the entry had changed, to each subscriber that could read it. Luna's upgrade made it able to, and changed no feed.
The first entry after a reload counted every feed as changed, so only the restarted gateway sent the note.

**Fix, in 0.4.1.** That first entry still looks at every feed, but counts as changed only those that it would have without the reload. So the restarted gateway acts as the others do, those at 0.4.0 included.
In 0.5 no command knows a neighbour's format.

**Ways not taken.** Sending the note when the subscriber's format rises is the better rule, but members at 0.4.0 would not have sent it. Leaving out the whole first pass would have missed a feed that the entry before the checkpoint had begun to follow.

**Tests.** `ReloadTest`, on the branch `last-0.4`, compares all that a hub sends with and without a restart, and fails without the fix. The script runs 0.4.1 through this version's launcher.
