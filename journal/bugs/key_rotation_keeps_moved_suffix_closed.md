# Papers that were signed by a retired key never came (J7, J6)

Found by the simulation, which then stopped drawing it, and shown on real processes by `key_rotation_keeps_moved_suffix_closed.py`.

**How it showed.** A new island was formed from an export that had the deed, after its giver had retired the key that signed it. The suffix stayed closed for good, and subscribers skipped serials once it was opened.

**Cause.** Papers were sent once. The same mistake stalled a suffix whose giver was restored with long papers in its queue (seed 42003153). A taker also guessed that papers were lost whenever the giver's streams had begun anew since the offer, and then signed on without them (J6). And long papers of an earlier stay could take the place of later ones (seed 42001266).

**Fix.** [The taker asks for them](../asking-for-papers.md), and the giver says if it has lost them. The guess is gone. Of two long papers the later stay.

**Cost.** Two control messages, and a copy of the papers at the giver. A giver at 0.7 does not answer, so its lost papers still need the operator.

**Test.** `MissingPapersTest`, and `OddMovesTest.longPapersOfAnEarlierStayLeaveTheLaterOnes`. The simulation carries deeds beside key rotations again.
