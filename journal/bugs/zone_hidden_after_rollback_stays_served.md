# A zone that is hidden after a rollback stays served at a replica

Script: `zone_hidden_after_rollback_stays_served`. Found by the independent check of the fixes to moves and secondaries.

**How it shows.** Earth goes back to an older copy of its folder, adds two lost zones again in the other order, and hides one. Luna, which held both, still serves the hidden one a day later, under `forked-history`.

**Cause.** By reading, `Heartbeats` keeps a zone [whose number now stands for another apex](zone-number-given-out-twice.md) as one that the origin forgot. The list cannot say that the origin has since hidden it.

**Fix.** `ForgottenZones`. An island that shows a zone which its origin has forgotten asks the origin whether it hides it, again at each new session and each change of the origin's hiding note.
A whole replica of a hidden zone is then kept but not shown, and a partial one is dropped. It acts from format 4.

**Test.** `HiddenAfterRollbackTest`, for whole and partial replicas, with the order before and after the fork shows.

**Cost.** Two small messages. The zone is served for one more round trip. The origin cannot check that the asker ever had the zone, so a member island that runs altered code can learn whether a pattern covers a name that it guesses.

**A failed attempt.** Withdrawing every forgotten zone when the note changes needs no message. But an order about another zone then stopped it, which `RollbackTest.theOtherZonesGoOnBesideAForgottenOne` forbids.

**An independent check of the fix reports:** "Its script passes, also with the replica two links from the origin, where the zone that was not hidden stayed served."
