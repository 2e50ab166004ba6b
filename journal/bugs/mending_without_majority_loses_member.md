# A gateway that could not mend without a majority gave up its state

Script: `mending_without_majority_loses_member`. Found by the review of the code.

**How it showed.** A gateway found a damaged zone file while it was alone. It left the log, so the return of a second gateway brought no majority.

**Cause.** A new checkpoint needs a new log entry. The refusal of that entry was taken for damage that cannot be mended.

**Fix.** A refusal, for lack of a majority or of room, is tried again after 5 s. Only a new checkpoint that is damaged too makes the node give up.

**Test.** `LargeZoneFileTest.aMemberThatFindsItWithoutAMajorityKeepsItsStateAndMendsLater` could save no update without the fix.

**Cost.** Until it has mended, the node reads its checkpoint about every 10 s, and must be refilled if it restarts.

## What the independent checks tried

The independent check only read this fix, and found no fault.
