# One miss sends hundreds of bundles

**Fixed** by [copies](../lone-messages.md) and [pulses](../pulses.md), once loss on a quiet link was taken to last a time and not a count. The notes below are from before that.

Script: `quiet_link_cost` (K95, K135). Found by the independent check of an earlier version.

**How it shows.** On a link of 5 s each way that loses nothing, one miss sends 285 bundles out and 508 back. Idle, the link carries 16 MB a day.
The request itself is one of those bundles. The others repair it, report it and acknowledge it.

**Cause.** Each request and reply is followed by 192 repairs, against a burst. Spare repair treats each lone packet as five, and each report goes four times.

**Tried, and taken out.** A hop that had shown no loss sent a lone packet only a few plain copies. The script then found 27 bundles out, 28 back and 3 MB a day.
But [that hop's first burst cost a round trip](first_burst_costs_round_trip.md), and so did [one loss on a thin link](clean_thin_link_waits_after_one_loss.md).

**Why both cannot hold.** A sender hears nothing for a round trip, so what it sends until then cannot depend on what was lost.

- A link that loses bursts of 50 datagrams, as the emulator's and the tests' links do, looks like one that loses nothing until its first burst. On both, the sender has the same history, and sends the same datagrams.
  The script allows 32 of them. A burst of 50 takes them all, and the request then waits for a round trip. To outlive it, the sender must send over 50 on the link that loses nothing too.
- The same holds for the idle link. A hop cannot read what it carries, so a heartbeat is repaired as a lone update is. At the 5 MB a day that the script allows, such an update did not outlive a burst of 8.
- A request that leaves in one datagram is lost in any cut that covers it. For a cut of c to cost at most 1.5 c, copies must leave at ages that grow by no more than half: 4 or 5 at 5 light seconds, and 18 at 22 light minutes.

So "one request bundle" holds for the request, and cannot hold for the datagrams that repair it. A host's wait was put before the link's spare capacity.

**Tests.** Three cases of `CleanHopTest` count every datagram, and are expected to fail. A request, its reply and their acknowledgements take 518 at 5 light seconds, and 759 at 240.
For K135, `CatchUpTest.ordinaryLossCostsNoRoundTrip` bounds all bytes, spare repair included: 193 MB follow a backlog of 13 MB. The other tests' limits leave spare repair out.
