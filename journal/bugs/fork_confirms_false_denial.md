# A forked replica's denial was confirmed

Script: `fork_confirms_false_denial`. It has no id. Found by the independent check of the core at b7f7baa8.

**How it showed.** An origin's disks went back, and it saved a new name. At a whole replica, a ticket with `confirm=true` was answered `nxdomain`.

**Cause.** `EarlyReplies` took the replica to have reached the reply, since its lost branch had the higher sequence.

**Fix.** The reply's stamp is kept with it. It confirms only once the replica is known to be on that branch.

**Test.** `BranchesTest.aForkedReplicaIsConfirmedByNoReplyUntilItIsAdopted`, seen to fail without the fix.

**Cost.** Such a ticket waits for `adopt`.

## What an independent check then tried

An independent check ran the script: the ticket waited for `adopt`, and then gave the address. A confirmation in another zone of the same origin, which had not forked, was answered during the fork.
