# A hop's first burst of loss cost a round trip

Found by the independent check of the links' fixes. [The fix for quiet links](quiet_link_cost.md) had caused it, and promise F8 had been given a caveat for it.

**How it showed.** On a link of 5 s each way that had lost nothing, a burst took a miss's request. The answer came after 25.6 s, where version 0.3.0 took 10.3.

**Cause.** A hop that had shown no loss sent a lone packet about five copies and no repairs. Any longer burst took them all.

**Fix.** The rule is gone. Every hop sends the repair and the reports that it did in 0.3.0. `LossRecord` now serves only the alarm `link-lossy`.

**Test.** `CleanHopTest.itsFirstBurstCostsNoRoundTrip` loses 8 to 100 datagrams of a request, a reply or a change, at 5, 240 and 1,320 light seconds. All seven cases fail without the fix.
On real processes, through a proxy that dropped 50 datagrams, a miss took 25.5 s before the fix and 10.6 s with it. `idle_link` is current after 93 s.

**Cost.** `quiet_link_cost` is open again in full. [Its notes](quiet_link_cost.md) show why no sender can pass both.

**An independent check of the fix reports:** "Only read. Its argument holds for the miss if bursts of 50 datagrams are ordinary loss, but for the idle link it rests on heartbeats being repaired like updates, which is a choice."

**Later.** [A lone message became one bundle](../lone-messages.md). It outlives a fade of any length, and no longer a burst that is counted in datagrams.
