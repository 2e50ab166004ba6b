# An update behind a lost handshake undid a later one

Script: `update_behind_lost_handshake_undoes_later_one`. Found by the independent check of updates.

**How it showed.** The handshake's last packet and a deletion were lost together. Sent again 5 s later, they deleted the operator's new record.

**Cause.** The accept came with the update, so the whole delay passed for a slow clock.

**Fix.** It is dated by its signing, under [one date for every change](../delayed-changes.md#one-date-for-every-change).

**Cost.** A slow clock is refused a name that another has just changed.

**Test.** `ResentUpdateTest.aLateUpdateUndoesNoOtherHostsChangeHoweverNewItsConnection`, and the story `GivingUp`.
