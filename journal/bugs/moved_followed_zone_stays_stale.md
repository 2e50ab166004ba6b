# A moved followed zone stays stale for a minute

Script: `moved_followed_zone_stays_stale`. Found by the independent check of the fixes for primaries.

**How it showed.** A subscriber marked its answers stale for 60 s after it had caught up.

**Cause.** `Check.beginUnconfirmed` publishes no date, and the true one waited for the next periodic heartbeat.

**Fix.** `Publisher.changed` makes a heartbeat at once when a listed zone gets its first date. That costs one heartbeat.

**An earlier attempt** made the same change. A unit test that moved a zone and checked its age 3 s later passed without that change too. So it was dropped.
