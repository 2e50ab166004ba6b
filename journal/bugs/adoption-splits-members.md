# An adoption dropped a replica only on the member that had reloaded

Found by seed 4001273 on `91ac45b1`. **Fixed.**

**How it showed.** Three members ended with different packets in custody. The first guess, the custody's cache of duplicates, was wrong. Printing every row after each entry showed that they parted at an `adopt`.

**Cause.** A forked replica was withdrawn, as its suffix had moved. The adoption ended the reason to keep it, but the island's wide pattern still matched it, so the order itself left it alone.
`Moves.dropUnwanted` ran only for feeds whose patterns or federation had changed, and for every feed after a reload. So a member that had just reloaded dropped the replica, and the others kept it until the origin's next list. Meanwhile they wrote different messages.

**Fix.** Every log entry looks at every withdrawn replica, whatever has changed. Marking the feed in `adopt` would have mended this seed, but five other facts go into `Moves.keeps`. Only feeds that have such a replica are visited, so a large fleet pays nothing for it.

**Test.** `MoveAfterRollbackTest.anAdoptionBeforeEarthsListDropsItAtOnce`. Without the fix it passes after a restart and fails without one.
