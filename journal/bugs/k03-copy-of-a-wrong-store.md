# A wrong store and its copy outvoted the right one

K3. Found by reading the journal.

**How it showed.** We reproduced it in the simulation. The leader's store got a wrong row, and an empty member copied it. The third member was declared astray, and gave up the only right state.

**Cause.** Copies were left out of the vote only where zones differed. Stores were judged by numbers, because a tie among stores that all differ is broken by making copies.

**Fix.** From format 4 a digest names the parts in which its sender is an unconfirmed copy, and a majority must outnumber the rest without them in a part that differs. A small table is confirmed by the first comparison, and a large one once it has been confirmed from its first row to its last. A node that lost a tie counts its new store as its own, so ties still end. The tie rule no longer applies while a majority is alike: it would have picked the same right member, as the one that stands alone.

**Test.** `AstrayTest.aCopyOfTheLeadersStoreOutvotesNobodyEvenAfterARestart`, with a small table, and with a wrong row that comes up only after the zones were confirmed. Both fail without the fix.

**Cost.** Nothing says who is right in such a case, so all three raise `members-differ` and the operator decides. That also happens if the third member is the wrong one, in a table that the copy has not had confirmed. For ten million tickets that takes up to two passes, or about six hours when busy.

**Ways not taken.** One flag for the whole store would have kept every restarted node out of all votes for those hours.

## What the independent checks tried

The independent check read the change, and found that the new digest is sent only in format 4. A half-upgraded island refilled an empty new member under load with no false `members-differ` or `astray`. It did not plant a wrong row in the store of a real gateway.
