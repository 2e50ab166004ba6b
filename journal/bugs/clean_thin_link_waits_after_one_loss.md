# One loss on a clean, thin link cost round trips

Script: `clean_thin_link_waits_after_one_loss`. Found by the independent check of the links' fixes. [The fix for quiet links](quiet_link_cost.md) had caused it.

**How it showed.** At 9.6 kbit/s and 5 s each way, a miss whose request was lost took 22 to 56 s, where it had taken 10.5.

**Cause.** A clean hop leaves a lone packet to spare repair, which gets only 0.3% of the link: one copy in 45 s there.

**Fix.** A hop is clean only if that share carries four full packets in a round trip. The script's miss takes 10.5 s again. Later [the rule for clean hops was taken out](first_burst_costs_round_trip.md), and this one with it.

**Test.** `CleanHopTest.aLossOnAThinHopCostsNoRoundTrip`, which fails without the fix. Four earlier forms gave the same result with and without it, as the other island had never sent spare repair, so the hop was never clean.

**Cost.** A thin link keeps the full repair behind each miss.

**An independent check reports:** "I lost one request at 9.6, 128, 1,500 and 2,000 kbit/s with 5 s each way, and each miss took at most 11 s."
