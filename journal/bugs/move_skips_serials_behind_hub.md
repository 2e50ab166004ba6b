# An island behind a hub skipped serials in a move

Script: `move_skips_serials_behind_hub`. It has no id. Found by the independent check of feeds and links.

**How it showed.** Mars got a zone from its hub while the origin was out of reach. The zone had ten updates and moved. The hub applied each, and Mars took a full copy.

**Cause.** The origin kept the tail only for islands that a hub had reported.

**Fix.** It counts every island that a plan has put behind a hub which holds the zone, as it already did for a lost hub.

**Test.** `PartingTest.norDoesOneThatHasYetToReportItsSubscriber`.

**Cost.** The tail and the first copy are kept until those islands too have said that they need none.

## What an independent check then tried

An independent check saw the island behind the hub apply all eleven transactions. A zone that was hidden, changed and moved left its private name at no island behind the hub.
For an island that never subscribed, nothing was kept four hours later, and neither origin raised an alarm.
If that island ran 0.5.0 or was switched off, both origins still kept history for it, until `dismiss`. So did an origin that hid the zone and published it again.
