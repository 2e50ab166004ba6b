# An empty member ended a first start

Script: `empty_peer_ends_first_start`. The rest of KL3. Found by the independent check of [an earlier mend](formed-again-beside-a-member-that-never-ran.md).

**How it showed.** One member was formed again, and the only other with a saved update started once without its disk. The island showed an older serial.

**Cause.** An empty or foreign member counted as heard.

**Fix.** Only a member that has its folder, and has accepted the new one, counts.

**Test.** The cases "empty" and "foreign" of `OneFolderTest.aFirstStartEndsWithTheLastMemberOrTheOperatorsWord`. They had expected the bug, and were seen to fail without the fix.

**Cost.** A new island with an empty or wrongly formed member waits for `vouch`, as if that member were down.
