# Both survivors once refused lookups after a one-way cut

K87. Found by [the history checker](../history-checker.md) on nine machines. **Not reproduced.**

**How it showed.** 1.6 s into a one-way cut of the leader, after the election, the other two gateways refused everything for 433 ms and held another election. It was seen once, on an earlier build.

**Cause.** Not known. One machine's CPU samples skip that second. A stall of one survivor would be a second fault, which leaves no majority, and refusing is then right. That fits, but is not proved.

**A guess that did not hold.** Peers dial a silent node anew after 1.6 s too, and a closed connection makes a follower suspect its leader. But only connections to the silent node are closed, and a node suspects only the one that leads. Closing does not wait for the peer, and the fence does not use those connections.

**Test.** `LeaderCutTest` cuts a simulated leader off in one direction, with 200 updates a second spread over all three. It closes that node's connections after 1.6 s, and heals the cut 2 s later. Both survivors read every 5 ms throughout. None of the reads may be refused or take over 50 ms, and there may be no second election.
It passed on 300 seeds in each direction, and keeps 8 of them. An earlier try on 30 seeds found nothing either.

**What that leaves out.** The simulation has no real sockets, and no host that withholds its cores.
