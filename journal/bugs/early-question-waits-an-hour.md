# A moved zone can wait an hour for its old island's word

Found by the simulation, seed 600923 at commit 00babdba. It is partly fixed.

**How it shows.** A suffix changes hands several times, and the islands hear of it at different times. The zone that its last owner adds misses at the other islands, under `hiding-unheard`, though all links work.

**Cause.** The new owner asks the old one what it hid. `HiddenMoves.asked` passes over a question from an island that does not have the suffix there. If the old island then never sees a move from itself to the asker, it says nothing unasked, and `Vetting` asks again only after an hour.

**What is fixed.** An island that loses the suffix and gets it back asks again. That rule came after the seed's commit, and with it the seed passes there. `VettingTest.aQuestionThatWasPassedOverIsPutAgainWhenTheSuffixReturns` covers it.

**What remains.** The second question can be early too. `VettingTest.aQuestionThatWasPassedOverIsAnsweredOnceTheOldIslandKnows` shows that, and that the zone is served after the hour. `interisland publish` ends the wait at once.

**To try.** Have the old island keep the questions that it passed over, and answer each when the suffix becomes the asker's. It has not been tried.
