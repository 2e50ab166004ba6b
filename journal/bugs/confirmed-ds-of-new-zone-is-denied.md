# A confirmation of a new zone's DS set is answered `nodata`

Fixed; see the end. Script: `checks/mended/confirmed_ds_of_new_zone_is_denied.py`. Found by the independent check of the fixes to confirmations, tickets and preloads. Version 0.3.0 has it too.

**Promise.** T7: with `confirm=true` a ticket waits for the serial of the origin's reply.

**How it shows.** Mars holds a parent zone whole and is behind. Earth has delegated a child with a DS record, and added the child zone. A ticket for the DS set with `confirm=true` is answered `nodata` from the child within a second, while Earth gives the set. Without the child zone, it waits 17 s and gives the set.

**Harm.** A wrong answer, which says that a signed delegation is unsigned.

**Cause.** By the code, not traced: the child's verdict takes effect at once, and the old parent shows no cut, so `Walk.zoneFor` reads the child. `Question.isMissedBy` asks for a confirmation only of NXDOMAIN, so `Resolution.decide` answers without waiting for the parent.

**Repeats.** Every run on this version and on 0.3.0. The control passes.

**An attempt that failed.** `Question.isMissedBy` was made to count a DS set that is denied at the apex of another island's zone. In a unit test the ticket was still answered `nodata`, after one request. By the code, the origin marks only the child's verdict as the answer (`ReplyWriter.shownSooner`), so the parent's never waits in `EarlyReplies`, and the child's arrives as a reply.

**Ways not taken.**

- To count the child's verdict as no reply while the parent shows no cut would ask for ever about a zone that its parent does not delegate.
- To make the parent's unasked verdict wait in `EarlyReplies` would let a pushed change end a request whose own reply has not come.

**What a fix needs.** Both the wider `isMissedBy`, gated on format 4 for clients and commands alike, and a wait that ends only when both zones of an apex have reached their seals.

## The fix

The denial rests on the parent, which shows no cut, so the parent is what must be confirmed. The lookup reports that zone. If it is another island's, `confirm=true` is a miss, and the request goes to the parent's origin.
That also covers a child of a third island, and one of the asker's own, which the first analysis had missed.

An origin with both zones now marks both verdicts as answers. The asker already counted two answers for one name, but only in partial replicas. `EarlyReplies` and `LateReader` now count too, so the wait ends at the second seal, whichever that is.
A pushed change is no answer, so it still ends no request. A zone that nobody delegates is denied after one round trip.

**Wrong guesses.**

- The first of the two answers woke the ticket as any other news does. By the time that wake ran, the second had ended the request, so the name was requested again. `Arrival.HALF` wakes without asking.
- Whether the parent shows a cut was first found by a lookup. A reply's names are noted before its SOA is, so the lookup missed, and the child's origin confirmed for the parent's.

**Tests.** Three in `ConfirmationsTest`, for a child that is unknown, partial, whole, a third island's, our own, undelegated or bulky. The simulation's story `Delegating` checks `CONFIRMED_DS_IS_NOT_DENIED`.

**Cost.** A miss at an apex stays outstanding until both zones have answered. Its tickets are answered as soon as their own lookup is.
