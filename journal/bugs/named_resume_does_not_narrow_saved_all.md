# `resume` of one suffix resumed them all

Script: `named_resume_does_not_narrow_saved_all`. Found by the independent check of the fixes of leaks and rights.

**How it showed.** After a saved `resume --all`, `resume hq. --no-wait` also served `depot.`.

**Cause.** Each order was added to the saved one. An order that resumed nothing was dropped, and its `--except` with it.

**Fix.** A list of names replaces the saved order's. An exception always counts.

**Test.** `OwnSuffixesTest.aListOfNamesReplacesTheSavedOrder`, and the one after it.

**Cost.** Two saved lists no longer add up. `resume` shows the names of the first as left out.

## What an independent check then tried

An independent check read the change and ran the script. The suffix that the later order omitted went on waiting.
