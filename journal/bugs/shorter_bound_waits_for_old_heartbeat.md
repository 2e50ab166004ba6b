# A shorter bound waited for a heartbeat at the old pace

Script: `shorter_bound_waits_for_old_heartbeat`. Found by an independent check of version 0.5.0.

**How it showed.** A bound was cut to 8 s, the link failed 15 s later, and the replica kept two days for the whole outage.

**Cause.** The bound left only with the next heartbeat, whose pause went by the bounds as last sent. Partial replicas had the same fault.

**Fix.** `Publisher` makes a heartbeat in the entry that shortens a bound. For partial replicas the order makes a seal due, and `ReplyPace` brings the next heartbeat forward with it.

**Test.** `ShorterBoundTest`, for both kinds of replica, seen to fail without the fix.

**Cost.** One heartbeat for each such order.
