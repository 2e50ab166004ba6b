# A new party stopped a local zone's wildcard

Found by the independent check of the mends for moves, with the script `checks/mended/new_party_stops_local_wildcard.py`. The mend of `wildcard-answers-for-unknown-zone` had brought it.

**How it showed.** A party was added with a suffix above a local zone. That zone's wildcard and DNAME missed until the party had run and been in reach.

**Cause.** A claim over names that had been nobody's began as `UNLISTED`, as if their cuts had never been known.

**Fix.** It begins as `MOVED` if a local zone lies under it already, except at an island's founding.

**Test.** `CutsTest.aNewSuffixAboveALocalZoneLeavesItsWildcardWorking`.

**Cost.** Until the party's list comes, a local wildcard answers for a zone that the party adds below it, as it does for any holder's new zone. That goes for a local zone that is added under that suffix meanwhile too. Absent names still miss.

## What an independent check then tried

An independent check added parties with suffixes above and at local zones, moved a suffix between them, and removed one of them. The local wildcards answered after each step, and after a restart and a restore.
