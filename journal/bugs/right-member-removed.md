# Removing the right one of two differing gateways leaves wrong answers

KW34. Test id: `right-member-removed`. It is the stated cost of [an earlier mend](removed_member_keeps_last_gateway_refusing.md), and is **mended unless a checkpoint holds the fault**.

**How it shows.** Two gateways differ, and each passes its own checks. The operator removes the right one, and the other answers from its wrong state.

**The attempt.** Where only the stores differ, members already apply their log again from the checkpoint. We made `Comparer` do that for zones too. A record that went wrong after the checkpoint was then mended before any removal, at a leader and at a follower.
But six cases of four tests in `AstrayTest` failed, which expect such a dispute to last, or a third member to settle it. The replay probably just ends their faults early, but we did not trace each, so the change was taken back. A second try put those six faults into a checkpoint, and passed. It was held back for the fault that the check below found, which setting `wrongThrough` before the replay mends. By reading, the replay also makes a member wrong whose memory is right and whose checkpoint is not.

**Fix.** The same change, with three additions.

- The views of the first time stay withheld. An independent check found that the fence kept them, and showed the wrong record again (`mended_member_shows_its_wrong_view`).
- A member goes back only if its zones pass their own check, and no peer has failed that check 4 s later. The same check had warned that a bug in writing checkpoints would otherwise spoil the one member whose memory is right.
- A member that is left alone sooner goes back then. Our first form of that refused until the next update, since an island of one logs no comparisons, and so made no view. It now logs one.

Eight cases of five tests need their dispute to last. They now put their fault into a checkpoint, and their assertions are unchanged.

**Cost.** In a dispute about zones, each member reads its checkpoint and applies its log once more. A right member with a wrong checkpoint can still be spoiled, if its peer has a fault that fits its hashes.

**What no rule can mend.** A difference that both checkpoints hold. Each side then repeats its own state, and removing the right member looks like removing the wrong one. Refusing in both cases would leave no way out of a dispute between two.

**Tests.** In `AstrayTest`, `removingTheRightOneOfTwoShowsNoWrongRecord`, `removingTheRightOneAtTheFirstAlarmShowsNoWrongRecord` and `aMemberThatTheLogHasMendedNeverShowsItsWrongRecordAgain` fail without the fix.
`aMemberWhoseMemoryIsRightDoesNotGoBackToAWrongCheckpoint` guards the other side. `removingTheRightOneOfTwoShowsNoWrongRecordOfACheckpoint` is expected to fail.

## What an independent check then tried

An independent check put a wrong record into a real gateway with a Java agent, while one of three was down. Applying the log again mended the state and ended the dispute with no order.
But the member then gave the wrong address again, until a new entry made a view, since the fence keeps the views of the first time. The simulation showed the same, at a leader and at a follower.
In a trial build that withholds those views, no wrong answer followed the refusal.
