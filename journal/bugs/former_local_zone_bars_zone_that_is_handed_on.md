# A former local zone bars a zone that is handed on

**Fixed.** KC23. Script: `former_local_zone_bars_zone_that_is_handed_on`. Found by an independent check of 0.5.0.

**How it showed.** A zone moved to an island that had once had a local zone of its name, and back. Its names then missed there under `older-serial`.

**Cause.** `SerialGuard` took any own zone at such an apex for the local one, since a partial replica had no digest to compare.

**Fix.** The digests decide, now that [seals carry one](partial_replica_shows_two_zones_at_one_serial.md). The guess is left only for a seal without one.

**Test.** `FormerLocalZoneTest`.

**Cost.** None.

## What an independent check then tried

An independent check ran the script on real processes. The name was answered after the zone had been handed back, with no alarm.
