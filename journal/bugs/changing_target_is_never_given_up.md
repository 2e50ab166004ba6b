# An alias waits for good for a target that keeps changing

Script: `changing_target_is_never_given_up`, in `checks/known`. It has no id. Found by the independent check of the second mends for outside names. It is open.

**How it shows.** An alias moves to a name whose A query fails and whose AAAA keeps changing. Hosts go on getting the old address, marked stale. c55464fd caused it.

**Cause.** Each `Resolved` starts `failingSince` over.

**Left to try.** Keep that time while the name still fails.
