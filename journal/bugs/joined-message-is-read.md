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

These ways to check a first message were weighed, and none was built:

| way | why not |
|---|---|
| Check from the start, and start over if the neighbour turns out to run 0.5. | 0.5 discards such a message under `bad-letter`. Each first contact with it would cost an alarm and a round trip. |
| Hold back a message of several fragments until the first acknowledgement. | A first contact would cost a round trip, and a one-way link would never carry it. |
| Send an acknowledgement with the hashes behind each such message. | It can be lost with the fragments, and the receiver cannot tell that from a sender at 0.5. |
| Mark the fragments with the frame's spare bit, which 0.5 ignores, and have the receiver wait for that acknowledgement. | This should work. But the bit must be kept in the outbox, the shares and the inbox, and the hashes must be sent again until they are heard. That is a redesign of the first contact. |

## What an independent check then tried

An independent check upgraded a chain of an origin, a relay, a hub and a subscriber in steps, each with a backlog that 0.5.0 had queued. All changes and answers arrived, with no alarm. When a neighbour's disk went back to 0.5.0, the streams started again, but the sound island raised `rolled-back` and was told to restore: `neighbours_return_to_0_5_raises_rolled_back_here`. A sender that went back in the middle of a large change, and wrote another, raised `rolled-back` itself, and all 300 new records arrived whole after 60 s.
