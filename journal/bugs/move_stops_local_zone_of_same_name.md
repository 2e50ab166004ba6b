# A move stopped the taker's local zone

Found by the independent check of moves, with the script `move_stops_local_zone_of_same_name`.

**How it showed.** Both islands had a local zone of one name. The taker withheld its own when the suffix above came.

**Cause.** The papers name the giver's local zones only to pass on a ceiling, and `Taking` outdated whatever was at such an apex.

**Fix.** An entry with no promise leaves a local zone alone.

**Test.** `StandingTest.aLocalZoneStaysThoughTheGiverHadOneOfItsName`.

**Cost.** That ceiling is dropped. If a published zone later replaces the local one, others may hold it back under `older-serial`.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. The taker's local zone answered and took an update, and a third island still denied its name.
