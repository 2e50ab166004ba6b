# An island behind a covering hub never got the zone whole

Found by the check of fleets and sites. It is KC17.

**How it showed.** It got the zone only name by name, under `feed-stalled`.

**Cause.** The hub has a local zone in the replica's place, and did not say so.

**Fix.** The hub tells the subscriber to go round it. The message names no zone.

**Test.** `LocalZoneTest.aSubscriberBehindAHubThatCoversItsZoneGetsItWhole`.

**Cost.** That origin's feed crosses the hub's link once more for each such island, which tries the hub again each hour. An island at 0.5.0 ignores the message.

## What an independent check then tried

An independent check subscribed behind a covering hub while the origin was cut off, and then sent an update a second. The subscriber got the origin's zone whole, and never showed the hub's records. Its other zone skipped no serial.
