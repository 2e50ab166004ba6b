# NSD stayed behind after asking for many transfers at once

Script: `refused_transfers_leave_nsd_behind`. Found by the independent check of the clients and connectors.

**How it showed.** NSD asked for 1,000 zones as it started. Those past 64 were refused, and stayed old until its own retry timer ran out.

**Cause.** The limit is promised, but nothing told a secondary when to come back.

**Fix.** `Transfers` notes each zone that it turns away. When a place is freed, `Notifier` announces those zones again.

**Test.** `TransfersTest.stalledClientsAreLimitedAndTheirPlacesComeBack` now also expects the invitation, and not before there is room.

**Cost.** Every secondary of such a zone gets one more NOTIFY. A secondary that was never added with `secondary add` gets none, and waits for its timer.

**Way not taken.** A queue would serve all of them, but the promise says that more than 64 are refused.
