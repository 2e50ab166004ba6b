# `unsubscribe` confirms an old denial

**Fixed.** Script: `unsubscribe_confirms_an_old_denial`. Found by an independent check of 0.5.0.

**How it showed.** A confirming reply waited for a whole replica to catch up. The zone turned partial, and the ticket read the denial that the zone had kept.

**Cause.** `EarlyReplies` took a reply to have been reached by any zone that was not whole.

**Fix.** A reply confirms only if the replica's head has reached it. Otherwise the name is asked for again. The same holds for a long reply that is noted in slices.

**Test.** `MissesTest.aZoneThatTurnsPartialBehindItsReplyConfirmsNoOldDenial`.

**Cost.** One round trip.

**A wrong guess.** The check was first put where all replies are noted. A short reply is noted before its zone's head moves, so seven tests failed.

## What an independent check then tried

An independent check ran the script on real processes. The ticket showed the saved name, at the serial that saved it.
