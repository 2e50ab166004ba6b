# A thin link with gaps forgot the rate that it had found

**Fixed in part.** Found by fresh seeds: 7100280, 7101657 and 7100999, which did not finish in time.

**How it showed.** Each has a link with gaps whose modem carries under two fifths of the plan's rate, loses packets and drops large datagrams. In the first two the sender kept to the plan's rate most of the time. The modem then dropped a fragment of nearly every packet, and a tenth of the bytes sent were of use, or fewer.

**Cause.** A lower rate is doubted by a trial of the plan's. That passes if it is still open when the next doubt is due. On such a link the four samples take longer than that, so it passed though each sample so far had failed. Seed 7100280 lost its rate 12 times in this way.

**Fix.** `RateFinder` ends such a trial as failed.

**Test.** `RealLinkTest.aThinLinkWithGapsKeepsTheRateThatItHasFound`. The link delivers 32% of its modem's rate as payload, and 14% without the fix. Seed 7100280 passes.

**Cost.** If a fade spoils the few samples of a trial, the lower rate stays until the next.

**What is left.** The other two seeds are slow, and not stuck. Given more time, 7101657 passed within 2 s and 7100999 after 133 s. In 7101657 the rate was forgotten five times as `HopSender` prepared to send, which it does when it lowers the size of its datagrams or takes another way. That was not traced further, and 7100999 not at all.

**A wrong guess.** The bytes that never came were not probes of a larger size.
