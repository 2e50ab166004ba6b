# Loss inside a deep backlog costs a round trip

**Open.** K97.

**How it shows.** Three datagrams in a row are lost on a hop of 20 light seconds. No message is read for 69 s, where the longest gap is otherwise 2 s.

**Cause.** `HopSender` sends a deep backlog without repair, so that it ends sooner.

**Test.** `dtn.stream.KnownBugsTest.aShortBurstOfLossInsideADeepBacklogCostsNoRoundTrip`. Its first form dropped one datagram, which delayed nothing.
