# NSD stayed behind after asking for many transfers at once

Script: `refused_transfers_leave_nsd_behind`. Found by the independent check of the clients and connectors.

**How it showed.** NSD asked for 1,000 zones as it started. Those past 64 were refused, and stayed old until its own retry timer ran out.

**Cause.** The refusal came at once, though each transfer took milliseconds, and nothing told a secondary when to come back.

**Fix.** In `TransferPlaces` a request waits up to 3 s for one of the 64 places, and is refused only then. When there is room again, `Notifier` announces the zones that were refused.

**Tests.** `TransfersTest.aBurstOfShortTransfersIsServedWhole`, and `stalledClientsAreLimitedAndTheirPlacesComeBack`, which now also expects the announcement.

**Cost.** A refusal comes 3 s later, and every transfer begins with a turn of the state loop.

**First attempt.** The NOTIFY alone left the script failing, with 443 zones behind. Its NSD was never added with `secondary add`, which the manual allows.

## What the independent checks tried

The independent check read the change and ran the script on a busy machine. None of the 1,000 zones was refused or stayed behind.
