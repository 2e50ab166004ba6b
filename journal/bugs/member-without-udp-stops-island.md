# A new member whose UDP was blocked stopped its island

Found by the independent check of the core (`member_without_udp_stops_island`), on 4e555b16f. An island of one grew to two, behind a firewall that passed only TCP. Every lookup was then refused, and so was the order to remove the new member.

**Cause.** A node became a voter once its log had caught up, which takes only TCP. The fence needs its word by UDP. A node with another `island_secret` had the same effect.

**Fix.** The leader sends the node a datagram that is signed with the secret, and adds it only once that is answered. After 15 s the order is refused, with both causes named. The fence's own pings would not do, since a node that is no member has no floor and does not know the fence's key.

**What lost.** Letting `member remove` go round the fence would end the stop, but not prevent it, and readers must never be two changes of members behind.

**Cost.** Two new datagrams between gateways, within format 8. Only the way from the leader is tested. A member that cannot reach the others refuses its own lookups, and stops no other.

**Test.** `NewAddressesTest.aMachineThatGetsNoDatagramsIsNotAdded`.
