# A refilled member failed after a power cut

Script: `refilled_member_fails_after_power_cut`. Found by the record that was judged against every promise.

**How it showed.** A member's folder was copied, and it refilled and said that it was healthy. The power failed within half a minute of the copy. It then called its ticket journal damaged, so two members of three could not answer.

**Cause.** A refill keeps `tickets/`. The journal marked those files as counted on after syncing only their folder, and the copies had never been written.

**Fix.** The journal syncs both files before it writes the mark.

**Test.** `JournalFilesTest.copiedFilesAreSyncedBeforeTheyAreCountedOn`, which fails without the fix.

**Cost.** Two syncs at each start.

## What the independent checks tried

The independent check read the change and ran the script again, which passed. It tried no other power cut.
