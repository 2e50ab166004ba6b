# A moved followed zone stays stale for a minute

Script: `moved_followed_zone_stays_stale`, in checks/known. Found by the independent check of the fixes for primaries.

Still open. A subscriber marks its answers stale for 60 s after it has caught up. `Check.beginUnconfirmed` publishes no date, and the true one seems to wait for the next periodic message.

**The attempt.** `Publisher.changed` made a heartbeat at once when a listed zone got its first date. A unit test that moved a zone and checked its age 3 s later passed without that change too. So the cause is unproven, and the change was dropped.
