# Requests under a second suffix looped to an origin of 0.3

Script: `second_suffix_loops_requests_to_older_origin`. Found by the independent check of the fixes to denials, which caused it.

**How it showed.** A DS lookup of `lib.earth.` waited for the root zone's verdict, which the older origin never sent, and asked at every round trip.

**Cause.** `Successions.isInner` goes by this island's format alone.

**Fix.** [Claims under a catch-all stay](second_suffix_is_denied_by_resolver.md). By reading, two nested ordinary suffixes can still loop in this way until the origin is upgraded. That has no test.
