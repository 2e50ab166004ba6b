# The last gateway went on refusing after the other was removed

Found by the independent check of the cluster's fixes. The fix of [K28](k28-wrong-member-beside-a-copy.md) caused it.

**How it showed.** Two gateways differed about a ticket. The operator removed the wrong one, and the other went on refusing misses, tickets and inboxes.

**Cause.** Only a new comparison drops a removed member's dissent, and an island of one makes none.

**Fix.** A leader that is the only voter ends its dispute. No other node can be elected without it, so the removal cannot be undone. Larger islands still wait for the next comparison, whose voters are committed. No message or stored data changed.

**Test.** `AstrayTest.removingTheWrongOneOfTwoEndsTheRefusal`.

**Cost.** Nothing checks the operator's choice. If the right member is removed, the wrong one answers from its state.

**An independent check reports:** "I removed the wrong member down to one gateway in two disputes about zones, and each time the last answered rightly at once and the removed one went on refusing; I tried no dispute about tickets."
