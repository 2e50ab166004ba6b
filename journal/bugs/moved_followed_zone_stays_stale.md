# A moved followed zone stays stale for a minute

Script: `moved_followed_zone_stays_stale`, in checks/known. Found by the independent check of the fixes for primaries.

Still open, with no attempt. A subscriber marks its answers stale for 60 s after it has caught up. `Check.beginUnconfirmed` publishes no date, and the true one seems to wait for the next periodic message.
