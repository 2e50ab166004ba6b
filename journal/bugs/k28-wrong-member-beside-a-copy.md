# A wrong member went on answering while another was a copy

K28. Found by reading the journal.

**How it showed.** We reproduced it in the simulation. A follower had a wrong record, and an empty member copied the right leader. All three raised `members-differ`, and the wrong record was served for good.

**Cause.** An original and its copy against another original is one opinion against one. The votes look the same whichever side is wrong, and the disputed slice was repeated, so the copy was never confirmed.

**Fix.** A copy now counts as an original in each slice that has been confirmed, and not only once all have. Where copies would still decide, each member checks its whole zones against the digests in their heads, which needs no vote. One that fails stops answering and is refilled.
That can be two members at once, a wrong leader and its copy. So a member that is astray serves no checkpoint, and members leave a second apart, each only while the others are a majority.

**Tests.** `AstrayTest.aWrongMemberIsRefilledWhileAnotherIsStillACopy`, and `aWrongLeaderAndItsCopyAreRefilledByTheRightMember`. The second replaces a test that expected the copy to go on serving the wrong record. Both fail without the check.
`aCopyOfTheLeadersZonesOutvotesNobodyEvenAfterARestart` keeps the rest of the old test. It changes the zone's head along with the record, so that only votes can decide, and restarts the copy. With a restart made to forget that the zones are a copy, it alone of `AstrayTest` failed: the right member served the wrong record.

**Cost.** During such a dispute, up to a tenth of the background thread. A member that is astray leaves up to 2 s later on an island of three, and answers nothing meanwhile.

**The store.** It has no hashes of its own, so its second opinion is a second run. Where votes cannot settle a difference in the store alone, each member goes back to its checkpoint and applies the log again, once in a dispute. A row that went wrong since the checkpoint is then right, and the member whose digest has changed raises `astray`. This also works while the third member is still down, which is when such a dispute usually begins. It costs a pause in updates as long as the replay.
`AstrayTest.aWrongRowThatVotesCannotSettleIsFoundByApplyingTheLogAgain` shows it. `aCopyOfTheLeadersStoreOutvotesNobodyEvenAfterARestart` now checkpoints the right member's rows, which came by no command.
The first try also replayed while three or five different stores were being made equal in turn, and broke the test of that; it now leaves that case to the tie-break.

**What nothing can settle.** A wrong row that a checkpoint already holds, a partial replica, or a bug that changes a zone and its head alike. Then each side can repeat its own state, and a wrong member beside a right leader and its copy looks exactly like a right member beside a wrong leader and its copy. So no rule can refill the wrong one, and the operator decides.

At first all went on answering there, because refusing at all three would let one odd row stop a whole island. Now each member refuses only what it would answer from the parts that differ (`Dissent`): everything for the zones, tickets and inboxes for the tickets' tables, and history for the ledger, where an IXFR gets the whole zone.
It begins with the alarm, 4 s after the digests, and only in format 4, since versions that run side by side may differ without a fault. It lasts while the other member is silent, or stopping the right one would let the wrong ones answer.
Two members who differ in their zones while the third is down now check their own hashes too. The wrong one is `astray`, and the right one, which hears that, goes on answering.

**Its tests.** In `AstrayTest`: `nobodyAnswersFromTicketsThatDifferInACheckpointWhileAnotherIsStillACopy`, `twoWhoDifferShowNoWrongRecordWhileTheyWaitForAThird`, `aMemberThatFallsSilentHasNotBeenRefuted` and `aCopyOfTheLeadersZonesOutvotesNobodyEvenAfterARestart`.
The first replaces a test that asked for the wrong member to be refilled, which its mirror image, `aCopyOfTheLeadersStoreOutvotesNobodyEvenAfterARestart`, forbids. The second and the last used to expect every member to go on answering, the wrong one too.

**Its cost.** The right members refuse as well, until a third member or the operator settles it. With one of three down, the right one refuses from the alarm until the other has checked its zones.

**Limits.** A member answers from a difference until it is found. The doubt is kept in memory, so a restarted member [takes it from a peer](member_added_in_dispute_answers_wrongly.md), which needs one that has it to be running. Tables that no client reads, such as those of links and feeds, are used as before. A checksum of the store that each write keeps up was not tried: it needs a read before each write, and a bug that writes a wrong row would keep it up too.

## What the independent checks tried

The independent check changed a record in one gateway's checkpoint in a way that its checksum misses, and emptied a second gateway, twice with the wrong one leading and twice with it following. Each time the wrong record was served for under 3 s, and all three were right within 10 s. None of 1,181 updates and 1,182 tickets was lost.

The independent check also found that the first replacements no longer restarted a copy of wrong zones, so the test that does was added.

The independent check changed a row in the effects of one of two members, under a good checksum, and restarted it under load. That member mended and raised `astray` within about a second of the dispute. No lookup got an older serial, no update was refused, and a subscriber raised no alarm.

**An independent check reports:** "I changed bytes of a record, a held name or a ticket in one real gateway's memory, in islands of two and of three with one down; the refusal began and a returning third member ended it, but `member remove` did not (two finds), and rolling upgrades from 0.3.0 of two and three gateways under misses raised no dispute."
