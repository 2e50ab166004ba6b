# One very large serial stopped a followed zone for good

Script: `large_change_stops_followed_zone_for_good`. Found by the independent check of sizes.

**How it showed.** A primary replaced every record of a zone of 280 MB in one serial. The island stayed at the serial before, under `transfer-failed`.

**Cause.** A transaction holds at most 512 MiB or 8 million edits, and a followed zone could move on in no other way.

**Fix.** Such a version takes the zone's place as a new copy, by the command `Supersede`, which names the serial that it follows. The serials before and after it are taken one by one. Raising the limit lost, since islands at 0.7 would refuse the transaction. Cutting the step lost, since the primary has no serials for the parts.

**Cost.** The zone's history ends there. Each subscriber gets a whole copy, so one that lags skips the serials which it had yet to get. A large step is compared twice.

**Test.** `OversizedStepTest`.
