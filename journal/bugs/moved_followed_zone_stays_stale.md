# A moved followed zone stays stale for a minute

Script: `moved_followed_zone_stays_stale` (W17). Found by the independent check of the fixes for primaries.

A subscriber marked its answers stale for 60 s after it has caught up. `Check.beginUnconfirmed` publishes no date, and the true one seems to wait for the next periodic message.

**A first attempt.** `Publisher.changed` made a heartbeat at once when a listed zone got its first date. A unit test that moved a zone and checked its age 3 s later passed without that change too. So the cause is unproven, and the change was dropped.

**Cause.** A zone's date travels only with a heartbeat, and nothing made one when a stale zone was confirmed. That held for any followed zone whose primary came back.

**Fix.** `Publisher.changesStaleness` makes one at once. In a move, a heartbeat for another reason often comes first, so the script also passed some runs without the fix.

**Cost.** One more heartbeat when a stale zone turns fresh.

**Test.** `FreshAgainTest`, which failed without it.
