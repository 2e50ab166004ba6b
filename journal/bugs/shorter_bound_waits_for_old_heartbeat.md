# A shorter bound waited for a heartbeat at the old pace

Script: `shorter_bound_waits_for_old_heartbeat`. Found by an independent check of version 0.5.0.

**How it showed.** A bound was cut to 8 s, the link failed 15 s later, and the replica kept two days for the whole outage.

**Cause.** The bound left only with the next heartbeat, whose pause went by the bounds as last sent. Partial replicas had the same fault.

**Fix.** `Publisher` makes a heartbeat in the entry that shortens a bound. For partial replicas the order makes a seal due, and `ReplyPace` brings the next heartbeat forward with it.

**Test.** `ShorterBoundTest`, for both kinds of replica, seen to fail without the fix.

**Cost.** One heartbeat for each such order.

## What an independent check then tried

An independent check ran the script, which passed. It also shortened the bounds of a whole, a partial, a resolver's and a hidden zone, with a neighbour at 0.5.0. The first three went stale there in time, and the hidden one was not served.
