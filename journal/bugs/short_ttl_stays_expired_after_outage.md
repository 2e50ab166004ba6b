# A name with a short TTL stays expired after an outage

Script: `short_ttl_stays_expired_after_outage`. Found by the independent check of the resolver's fixes. Version 0.3.0 has it too. **Open; no fix was tried.**

**How it shows.** Behind Unbound with `serve-expired`, a name whose TTL is below `--min-ttl` keeps its old address after its servers are back. It goes stale at the bound.

**Cause.** Retries back off to the least TTL. Each makes Unbound refresh the name, which has expired again by the next.

**To try.** Look once more about a second after every expired answer.
