# A rollback went unnoticed on a stream whose hashes began apart

Left over from [the rollback of an upgraded island](request_after_rollback_of_upgraded_island.md), with no script.

**How it showed.** A message was sent under a number that the lost branch had used, and was never read.

**Cause.** The first difference between such hashes was taken for their offset.

**Fix.** A stream's first [checked message](joined-message-is-read.md) gives the receiver the sender's hash, so no offset is learnt any more. An upgraded island sends each correspondent one acknowledgement, which an earlier upgraded one answers. So checks begin a round trip after the later switch, even on an idle stream.

**Tests.** `TallyTest.andIfTheyBeganApart` and `anIdleIslandThatIsUpgradedAfterTheOtherChecksItsFirstMessage`. Both fail without the fix.

**Cost.** Up to three acknowledgements for each pair of islands, once.

**Still open.** A message that is written within that round trip is treated as one to an island at 0.5.

## What an independent check then tried

An independent check upgraded the two ends of a stream at different times, with messages waiting between them. No false `rolled-back` followed. It did not run the rollback of a request again.
