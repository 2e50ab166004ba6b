# A wildcard below a loopback name stopped the zone lists

Script: `wildcard_below_loopback_name_stops_lists`. It has no id. Found by the independent check of the mends for moves. [One of those](arpa_zones_private_names_are_denied.md) caused it.

**How it showed.** With `*.1.0.0.127` in `in-addr.arpa.`, every command that made a list failed.

**Cause.** A wildcard was listed by its parent, which here is no private name.

**Fix.** Such a wildcard is listed as itself.

**Test.** `CutsTest.aWildcardBelowALoopbackNameIsListedAsItself`, seen to fail without the fix.

**What is left.** As in 0.5.0, a partial replica denies the names that such a wildcard matches.
