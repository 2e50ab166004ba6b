# Messages waited for hours at a relay whose disk was full, though another was open

Script: `relay_with_full_disk_is_not_gone_round`. Found by the independent check of the operator's tools.

**How it showed.** The plan preferred the quicker of two relays. Its disk got nearly full, so it took no packets. Four hours later an update had not arrived, and the other relay was idle.

**Cause.** The relay refused the packets, but still answered probes, and answered spare repair with reports. Its neighbour took any answer for the end of a silence. A gateway with a full disk did worse: it reported for ever that it was still saving the packets, so they never became overdue.

**Fix.** A party that is full answers no probe, and reports only what it has newly kept (`HopReceiver`). Its neighbours then treat it as they treat a dead one, and return when it has room.

**Test.** `UselessWayTest.aCustodianWithAFullDiskIsGoneRoundUntilItHasRoom`, for a relay and an island, on a short hop and a long one. Without the fix the message does not arrive in time.

**Cost.** The neighbours raise `link-silent`, whose text now names the disk. On a long hop with no other way they send their packets again each round trip, as to a dead party. The cure is at the full party, so one of version 0.3 still holds packets up.

**Rejected.** The sender could count only confirmed packets as an answer. But a probe's answer must still end a silence, since a short hop sends nothing else, so the packets would go back to the full relay after each probe.

## What the independent checks tried

The independent check only read this change, and found no fault.
