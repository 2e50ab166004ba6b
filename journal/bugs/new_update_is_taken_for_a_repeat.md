# A new update was taken for a repeat, and acknowledged without being applied

Script: `new_update_is_taken_for_a_repeat`. Found by the independent check of the fixes to updates. It came with [the receipts](resent_update_applies_twice.md), and was never released.

**How it showed.** `nsupdate` added and deleted one record thousands of times, and some acknowledged updates made no serial. Over HTTP, where every message has the ID 0, add, delete and add left the record missing.

**Cause.** The same change, signed in the same second with the same ID, has the same bytes. The first version knew this, excused only one TCP connection, and judged the rest too rare.
That overlooked the ID 0, and that the chance grows with the square of the rate.

**What no fix can do.** Add, delete and the first bytes again, from one host within a second, is what this client sends. It is also exactly what a replay sends.
Applying the third message breaks "applies once" for the replay, and NOERROR breaks "saved and shown" for the client. Going by the source port would only choose the first of these.

**Fix.** The gateway refuses what it cannot be sure of. A receipt has the time at which its request came. Equal bytes within 2 seconds get the first rcode only if that is true of the zone now:
for NOERROR, if their edits would change nothing. Otherwise they get SERVFAIL, with the reason, and change nothing. Later ones cannot be newly signed, and get the first reply.
The script first allowed no error at all. Its author changed it to allow SERVFAIL, a second check agreed, and it passes. The times are those of the two gateways, so if their clocks differ by seconds, a twin that goes to the faster one is still taken for a repeat.

**Test.** `ResentUpdateTest.bytesThatMayBeANewUpdateAreNeitherAppliedNorFalselyAcknowledged`, which got NOERROR before.

**Cost.** Such a client must send the update again. A true repeat that comes within 2 seconds, after another client has undone its edits, gets SERVFAIL and not its first reply.

**A variant that the repair missed.** `refused_twin_is_acknowledged_when_resent`: the refused twin was sent again after 3 s, and then got the first update's NOERROR. Once bytes have been refused as doubtful, every later copy is judged in the same way (`ResentUpdateTest`).

## What the independent checks tried

The independent check agreed that the first script asked for too much, since a twin and a replay cannot be told apart; with SERVFAIL allowed, none of 7,987 acknowledged changes was lost. It found that a twin which got SERVFAIL, and was resent 3 seconds later, got NOERROR without being applied (`refused_twin_is_acknowledged_when_resent`).

The independent check sent add, delete and the twin to three different gateways, and sent the twin again to each, before and after all three were killed. It got SERVFAIL each time, and NOERROR only once another update had added the record.

## The two seconds were a guess too

"Later ones cannot be newly signed" is true, but they can be newly *sent*. A client that signs add, delete and add in one second, and whose third message takes 2 s to arrive, got NOERROR for an update that was not applied.
`ResentUpdateTest` asserted just that reply, for a repeat after 3 s, and the two cannot be told apart. The window is gone: equal bytes get their first reply only while it is true, at any time.
The cost is a SERVFAIL for a true repeat whose edits another client has since undone. Nothing is lost by that.
