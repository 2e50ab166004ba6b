# A late handshake let an old update in

Script: `late_handshake_lets_old_update_in`. Found by the independent check of updates.

**How it showed.** `nsupdate -v` lost its path just after the SYN, and gave up. Its kernel sent the update 8 s later, and a deleted name came back.

**Cause.** A connection's first update was taken to be no older than the accept.

**Fix.** It is dated by its signing, under [one date for every change](../delayed-changes.md#one-date-for-every-change).

**Cost.** A slow clock is refused a name that another has just changed.

**Test.** `ResentUpdateTest.aLateUpdateUndoesNoOtherHostsChangeHoweverNewItsConnection`, and the story `GivingUp`.
