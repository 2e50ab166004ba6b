# A partial replica of an `arpa` zone denies its private names

Script: `arpa_zones_private_names_are_denied`. It has no id. Found by the independent check of the clients that read.

**How it showed.** Earth kept the PTR of 10.0.0.1 in the zone `in-addr.arpa.`. Mars held that zone name by name, and denied the name from its built-in zone.

**Cause.** The built-in zones take the private names of every partial root or `arpa` zone.

**Fix.** The origin's list names the private names that its root and `arpa` zones have. They go as merged suffixes, which 0.5.0 reads and has no use for. A replica asks only for those, and for the names above and below them.

Listing each built-in apex that has records was simpler. But one record, or the delegation of one child, would then send every name under `internal.` over the link, against D7.

**Test.** `CutsTest.aPrivateNameThatACatchAllHasIsFetchedAndNoOther` and `manyPrivateNamesAreListedByTheirParent`.

**Cost.** Over 64 names in one built-in zone are listed by their parents, whose absent names then cross the link too. Such a zone is read whole when it is listed, and after a change to 10,000 names. A new private name is denied until the list has come. Both islands need the fix.

## What an independent check then tried

An independent check tried root and `arpa` zones, aliases, wildcards, 70 names, restarts and the deletion of a name with a pending ticket, and the answers were right. A subscriber at 0.5.0 read the lists, and denied those names as before. A wildcard directly below the reverse name of 127.0.0.1 made log entries fail (`wildcard_below_loopback_name_stops_lists`). A deleted wildcard's parent stayed listed (`private_names_cross_link_after_wildcard_is_deleted`).
