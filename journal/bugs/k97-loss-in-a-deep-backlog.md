# Loss inside a deep backlog costs a round trip

**Open.** K97.

**How it shows.** Three datagrams in a row are lost on a hop of 20 light seconds. No message is read for 69 s, where the longest gap is otherwise 2 s.

**Cause.** `HopSender` sends a deep backlog without repair, so that it ends sooner.

**Test.** `dtn.stream.KnownBugsTest.aShortBurstOfLossInsideADeepBacklogCostsNoRoundTrip`. Its first form dropped one datagram, which delayed nothing.

**Tried.** Coding a deep backlog like any other passes that test. But 2.6 MB then take 860 s in place of 784 on a clean link, and 1,306 s in place of 1,016 at 23% loss. The link carries 1.28 and 1.50 times the least, where `DeepBacklogTest` allows 1.2.
The end of the backlog is then later by more than the round trip that one message is spared, so this was not kept.

Less of the same code cannot meet both tests, by arithmetic. Framing takes 1.12 of that 1.2. Restoring three packets within 20 s at 32 kbit/s takes about five of our repairs in 55 packets, which makes 1.22.
