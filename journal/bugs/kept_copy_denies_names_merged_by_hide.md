# A replica denied a name that was merged by `hide`

Found by the independent check of cuts, with the script `kept_copy_denies_names_merged_by_hide`.

**How it showed.** A new site gave NXDOMAIN for a name that had always existed, until it caught up.

**Cause.** `Seaming` noted no seam for a hidden cut.

**Fix.** It notes one, which is folded into the apex in the same step, so the name never leaves.

**Test.** `CutsTest.aNameThatIsMergedByHidingIsNotDeniedAndItsZoneIsNotNamed`.

**Cost.** After a `hide` of names that the zone above answers, absent names miss at each replica of the zone above that is behind. `aHeldDenialComesBackUnaskedAfterAHide` shows that this ends by itself.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. Whole and partial replicas that were current kept their denials and wildcards through a `hide`, a cut and a restart. A replica that was behind lost both for the outage, though nothing had been merged: see `unrelated_hide_stops_replicas_wildcard`.
