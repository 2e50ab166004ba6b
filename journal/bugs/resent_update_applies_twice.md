# A signed update that came twice was applied twice

Script: `resent_update_applies_twice`, and K47. Found by the check of clients and access.

**How it showed.** A reply was lost and `nsupdate` sent its datagram again. The repeat undid another client's acknowledged update, or got YXDOMAIN for an update that had been applied.

**Cause.** Nothing remembered which requests had been taken.

**Fix.** From format 4 the command carries the request's MAC, and the replicated state keeps its outcome (`Receipts`), so a repeat gets the first reply at any gateway and after a restart.
Failures are kept too, or a refused update could apply when it is replayed. A receipt lasts twice the fudge and 5 minutes, in elapsed time. Going by a wall clock was
considered and dropped, since one fast clock would have expired every receipt. An overloaded gateway now answers an update over UDP with SERVFAIL, as REFUSED would deny a first copy that had been applied.

A new update can have the same bytes as an earlier one. The first version acknowledged those without applying them; see [that bug](new_update_is_taken_for_a_repeat.md).

**Tests.** `ResentUpdateTest`; four of its first five tests failed without receipts, and the fifth pins format 3. `KeyedExchangeTest.requestsThatAwaitTheirRepliesAreBounded` has the overload.

**Cost.** A row of about 40 bytes for each signed update, for 15 minutes at the usual fudge. One gateway that shared four cores with its client took 400,000 pipelined updates
at 33,000, 38,700 and 35,900 a second in 0.3.0. With receipts it took 23,600 and 24,600, and then 24,800 and 32,000 once the store's key filter was used for the search.
An island with a gateway of 0.3 keeps the bug until that is upgraded.

**A bug that the fix caused.** `starting_gateway_stops_earlier_gateways`: a gateway took its format for the newest until it had opened its checkpoint. A signed update that came in that moment was logged in the form of format 4, and stopped every gateway of 0.3, in the first step of a plain upgrade.
Older code had the same mistake in the orders that look at the format. A client's request now reads `Replica.knownFormat`, which refuses until the state is open (`UpdaterTest.nothingIsProposedBeforeTheIslandsFormatIsKnown`), and `ArchitectureTest` keeps the routes from reading any other.
Starting at the lowest format would have needed no refusal, but format 1 folds the case of pointers, so such an update would have been stored wrongly.

## What the independent checks tried

The independent check resent and replayed guarded updates at random gateways, through kills, restarts of each gateway, a forwarding BIND and over six minutes, and none applied twice. It found that equal changes with equal IDs were acknowledged and dropped: about 10 to 20 of 8,000 from `nsupdate`, and every time over HTTP with the ID 0 (`new_update_is_taken_for_a_repeat`); once mended, they got SERVFAIL. It also found that a starting gateway proposed the new command in an island of format 3, which stopped its gateways of 0.3.0 (`starting_gateway_stops_earlier_gateways`).

The independent check upgraded three islands from 0.3.0 under lookups, 6,817 saved updates and 57 orders. In each island of three, one new gateway was emptied and two went back to 0.3.0 before the upgrade was finished. No gateway stopped or differed, no saved update was lost, and format 4 began only with the last gateway.
