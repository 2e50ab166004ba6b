# A hub passed on neither of two large transactions until both were whole

K69. Found by the simulation, in seeds 208854 and 314804.

**How it showed.** Two zones each got a large transaction. Both were whole at the hub after 31 s, and only then did it begin to pass them on.

**Cause.** The origin sent the zones' pieces in turn, so both ended together. A hub passes on only what is whole.

**Fix.** `PieceTurns` gives most turns to the transaction that is nearest its end. Each other one still sends a piece in every eighth round, and small transactions take their turns as before.

**Tests.** `HubTest.aHubBeginsToPassOnTwoLargeTransactionsLongBeforeBothAreWhole` was the expected failure, and is unchanged. `PieceTurnsTest` sees that the others move. Both seeds had begun to pass before this fix, since a seed's story changes with the code, so they show nothing.

**Cost.** The larger of two transactions moves at an eighth of the other's pace until that has ended. Both together end no later.

**Rejected.** One after the other would let a huge transaction hold up another zone's large one. Always the nearest first would let a stream of large ones starve a huge one.

## What the independent checks tried

The independent check sent three transactions of 60,000 records at once to a subscriber of 0.3, three times over, and all arrived. It did not measure their order.
