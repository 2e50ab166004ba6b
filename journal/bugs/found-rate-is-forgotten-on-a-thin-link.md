# A thin link with gaps forgot the rate that it had found

**Fixed in part.** Found by fresh seeds: 7100280, 7101657 and 7100999, which did not finish in time.

**How it showed.** Each has a link with gaps whose modem carries under two fifths of the plan's rate, loses packets and drops large datagrams. In the first two the sender kept to the plan's rate most of the time. The modem then dropped a fragment of nearly every packet, and a tenth of the bytes sent were of use, or fewer.

**Cause.** A lower rate is doubted by a trial of the plan's. That passes if it is still open when the next doubt is due. On such a link the four samples take longer than that, so it passed though each sample so far had failed. Seed 7100280 lost its rate 12 times in this way.

**Fix.** `RateFinder` ends such a trial as failed.

**Test.** `RealLinkTest.aThinLinkWithGapsKeepsTheRateThatItHasFound`. The link delivers 32% of its modem's rate as payload, and 14% without the fix. Seed 7100280 passes.

**Cost.** If a fade spoils the few samples of a trial, the lower rate stays until the next.

**What is left.** The other two seeds are slow, and not stuck. Given more time, 7101657 passed within 2 s and 7100999 after 133 s. In 7101657 the rate was forgotten five times as `HopSender` prepared to send, which it does when it lowers the size of its datagrams or takes another way. That was not traced further, and 7100999 not at all.

**A wrong guess.** The bytes that never came were not probes of a larger size.

## What an independent check tried

An independent check gave links their rate back after a slow spell, before and after the fix. With no loss afterwards, both real runs were at the plan's rate within 100 minutes, and simulated ones took as long as before. With contacts of about a minute that then lose 25 to 30%, the return can be slower. In 2 of 21 simulated cases the rate had not returned after 12 hours, where it took 80 and 170 minutes before; 3 more failed to return with or without the fix. Two real runs of such a link used 69% and 71% of the plan's rate, against 77% and 80% before, and a third used 92% either way. A real link with 10% loss was still at 84% of the plan's rate after two hours, and at all of it after 80 minutes before the fix, in one run each. Timed fades were not tried. No existing test was altered.

The mend stays, though it slows some returns. With contacts of a minute that go on losing a quarter of their packets, 2 of 21 simulated links were not back at the plan's rate in 12 hours, against 80 and 170 minutes before. A real one used 70% of the plan, against 78%. The old bug cost over half of a link. `isFailingSoFar` may compare with an outdated `usual`. No test shows this.
