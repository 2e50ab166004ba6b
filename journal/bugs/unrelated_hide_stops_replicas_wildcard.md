# An unrelated `hide` stopped a replica's wildcards

Found by the independent check of the mends for moves, with the script `checks/mended/unrelated_hide_stops_replicas_wildcard.py`. The mends of `kept_copy_denies_names_merged_by_hide` and `merged_names_get_parents_wildcard` had brought it.

**How it showed.** A child zone was hidden while a replica of its parent was behind. The replica's wildcards missed through the next outage.

**Cause.** `Seaming` noted a seam for every hidden cut, and such a seam covers the whole zone above.

**Fix.** It notes none if the zone above denies the cut, as it has then taken over no name. That depends only on published records, and the seam still names nothing.

**Test.** `CutsTest.aHideThatMergesNothingStopsNoWildcardOrDenial`.

**Cost.** The seam remains if the zone above delegates the cut, or covers it by a wildcard or DNAME. Asking only for names at or below the cut was rejected: a replica from before a new wildcard would deny a name that always resolved. `aNameThatANewWildcardTakesOverByHidingIsNotDenied` guards that.

## What an independent check then tried

An independent check saw the script pass: the replica answered its wildcard and gave its denial in the outage. The script `kept_copy_denies_names_merged_by_hide` still passed too.
