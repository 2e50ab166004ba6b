# `skip --cancel` hung on the largest position

Found by the second independent check of the pinned programs. It has no script, and no id in `KNOWN-BUGS.md`.

**How it showed.** `skip CONFIG 9223372036854775807 --cancel` never ended, and held the folder's lock.

**Cause.** The search for votes began one past the position, which overflowed.

**Fix.** It adds one only inside the log's range. The pinned 0.5 still has the fault.

**Test.** `SkipTest` cancels that position. It was not run without the fix, where it would not end. No independent check has tried the fix, which costs nothing.
