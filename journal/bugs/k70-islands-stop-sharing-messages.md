# Islands behind one relay once stopped sharing messages

**Open.** K70.

**How it shows.** In seed 325179, four islands shared the first 0.5 MB, and were each sent the rest alone.

**Cause.** Not known.

**Test.** None, as it did not show again. The seed now passes, which proves no cure, since its story changes with the code. We sent 0.8 MB to four islands behind a relay, with equal links, staggered contacts, unequal rates, and loss. Without loss that took at most 1.08 times the bytes for one island, and with 20% loss 1.35 times.
