# `adopt` takes an epoch that it never listed

Found by the independent check of recovery, with the script `adopt_takes_epoch_it_never_listed`.

**How it showed.** While `adopt` asked its question, a second restore was heard. The answer adopted that one, and the only copy of an update went.

**Cause.** The order named only the origin.

**Fix.** The list has a hash of the offered epoch and of every zone's loss, including the zones past the 200 that are shown. The command sends it, and the replicated command refuses another. The command then lists and asks again, up to five times. An HTTP call without `listed` still accepts any loss, as programs for 0.5.0 expect, and [its replicas are kept](adopt_deletes_only_copy.md).
The list also left out partial replicas that only a reply had brought. It now has them.

**A wrong guess.** The hash was first to cover each replica's head. By the code, a withheld copy under a fork still takes transactions, so on a busy zone no person could have answered in time.

**Tests.** `AdoptionTest.anEpochThatCameAfterTheListIsRefused` and `soIsAForkThatCameAfterTheList`. The second confirms the lead that forks slipped in too. Both fail without the check.

**Another lead.** After a fork's adoption, a replica was seen on the old branch for over 25 s. In eight simulated rollbacks it took 39 to 60 s, and the copy always came 60 s after the fork was found, which is the origin's next heartbeat. An origin sends nothing until its heartbeat has passed the subscriber's. The alarm stays meanwhile, so this was left.

**Cost.** None.

## What an independent check then tried

An independent check read the hash and its use, and found nothing in it but replicated state. Ordinary adoptions worked on real gateways, also at an island that had been waiting for that origin's tail. It did not repeat the race with a second restore.
