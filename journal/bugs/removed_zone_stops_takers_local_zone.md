# A zone that the giver had removed stopped the taker's local zone

Found by the independent check of moves, with the script `removed_zone_stops_takers_local_zone`.

**How it showed.** The taker withheld its local zone, though no zone of that name moved.

**Cause.** That of [two local zones](move_stops_local_zone_of_same_name.md).

**Fix.** The same.

**Test.** `StandingTest.aLocalZoneStaysThoughTheGiverHadOneOfItsName`.

**Cost.** The same.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. The local zone answered and took an update after the move.
