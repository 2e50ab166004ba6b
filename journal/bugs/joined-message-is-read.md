# A message that was joined from two branches was read

Left over from [KO21](bad-letter-outlasts-a-rollback.md), with no script. Found by the review of the design.

**How it showed.** An island went back in time, and each branch lost the fragments that the other delivered. The neighbour read the mixture.

**Cause.** Fragments are joined by number, and the running hashes met only in a later acknowledgement.

**Fix.** Each message begins with the sender's running hash (`MessageCheck`). One that differs is not read, and the streams start again. That also stops a whole message of the new branch from being read after one of the old.
An island at 0.5 could not read this, so checks begin once an acknowledgement has had hashes. If an acknowledgement without hashes covers a checked message, the receiver has gone back to 0.5, and the streams start again. That last rule has no test.

**Tests.** `TallyTest.norIfTheFragmentThatDiffersIsLostToo`, `norIsAnyOtherMixtureOfTheBranches` and `aMessageIsNotReadAfterOneOfTheOtherBranch`. All fail without the fix.

**Cost.** Five bytes a message. Pulses have no check.

**Not taken.** A hash in each fragment's header does not fit a full packet with the largest node numbers. A flag in the header would have to be kept in the outbox, the shares and the inbox.

**Still open.** A message has no check if the neighbour runs 0.5, or has not yet acknowledged anything: `joined-before-first-acknowledgement` in `TallyTest`.
