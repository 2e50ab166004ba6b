# An update to a zone that had moved away before a restore was refused for the wrong reason

Found by the independent check of the fixes to moves. It has no script.

**How it showed.** A zone was held back under `moved-before-restore`, and its suffix had returned. An update was refused "as this island was formed again", which it had not been.

**Cause.** That had been the only reason to hold back a zone under the island's own suffixes, until [such a zone stayed held back](undone_move_after_restore_shows_older_serial.md).

**Fix.** `UpdateSubject` names the reason that holds.

**Test.** `EarlierLifeTest.itStillMissesWhenItsSuffixReturnsUntilItIsAddedAgain`, which fails without the fix.

**Cost.** None.

**An independent check of the fix reports:** "A DNS update to a restored zone was refused as moved while its suffix was away, and as "moved away before this island was restored" once it was back. The message for an island that was formed again was only read."
