# An earlier giver dropped its tail when a suffix was opened ahead of its papers (D10)

Its test had been taken out in 0.7, and a review of the journal found that.

**Cause.** A holder without papers begins a strand at the last giver's final version. An earlier giver knew only its own strand, took the new one for a sign of a `hide`, and withheld its tail.

**Fix.** A giver tells the suffix's earlier holders how far each strand has got. It costs one control message to each.

**Left.** If the new holder's list reaches an earlier giver before that message, the tail can still go. [The guard](../guard-against-skips.md) then stops the zone or reports the gap.

**Test.** `ClosedMoveTest.anEarlierGiversTailIsSentThoughTheSuffixIsOpenedAheadOfItsPapers`.
