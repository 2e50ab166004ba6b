# One miss sent hundreds of bundles

Script: `quiet_link_cost` (K95, K135). Found by the independent check of an earlier version.

**How it showed.** On a link of 5 s each way that lost nothing, one miss sent 285 bundles out and 512 back. Idle, the link carried 16 MB a day.

**Cause.** Each request and reply was followed by 192 repairs, against a burst that the link had never shown. Spare repair treated each lone packet as five, and each report went four times.

**Fix.** `LossRecord` counts the packets that have arrived in a row. With one for each 5 s of the round trip, and no loss, a long hop is clean. It then sends a lone packet no repairs, spare repair at the least rate that
makes good a cut within half as long again, and each report once, with a second when spare repair asks. Up to four packets are repeated plainly, as the code needs a few repairs more than it restores. Any loss brings the old repair back for 4,096 packets. No frame changes.

The script now finds 27 bundles out, 28 back and 3 MB a day. Those include acknowledgements, reports, and two heartbeats of the partial replica. `idle_link` is current after 91 s, and eight cases of `bench/cuts` gave the same times and bytes as before, with two seeds each.

**Tests.** `CleanHopTest` counts every datagram. A request, its reply and their acknowledgements take 34 at 5 light seconds, and 77 at 240; without the fix, 518 and 759. Its other cases guard cuts, a first loss and a lost report.
For K135, `CatchUpTest.ordinaryLossCostsNoRoundTrip` now also bounds all bytes, spare repair included: 193 MB follow a backlog of 13 MB. The other tests' limits still leave spare repair out.

**What cannot be had.** A sender hears nothing for a round trip, so what it sends until then cannot depend on what was lost.

- A request that leaves in one datagram is lost in any cut that covers it. For a cut of c to cost at most 1.5 c, copies must leave at ages that grow by no more than half: 4 or 5 at 5 light seconds, and 18 at 22 light minutes.
  So "one request bundle" holds for the request, and cannot hold for the datagrams that repair it.
- A link that loses bursts of 50 datagrams looks clean until its first. No sender of under 32 datagrams outlives that burst. So a clean hop's first long burst can now cost a round trip, as it did not before.
  After n clean packets the chance is about 1 in n, which is why n grows with the round trip.

**Cost.** That first burst. A hop at 22 light minutes needs 528 packets, or nine idle hours, to count as clean, and does so anew after each change of leader or restart. Until then, and for 4,096 packets after any loss or short cut, a miss sends hundreds of repairs as before.
Where heartbeats overlap in flight, an idle link still carries far more than 5 MB a day.

**Wrong guess.** The least rate was first used for the code too. Eight requests that were lost in a cut of two minutes were then not all there a minute after it. The code now gets the rate of two packets more.

**An independent check reports:** "through a delaying proxy at 5 s each way I dropped one request, dropped a burst of 8, and cut for 0.3 to 8 s, at 9.6 kbit/s to 2 Mbit/s and with 0.3.0 at either end; one loss on a thin link is a FIND, the burst of 8 took 25.6 s against 10.3 s (the recorded cost), and mid-contact cuts at 2 Mbit/s cost no round trip."
