# An update that a hung disk held undid a later one

Script: `update_held_by_hung_disk_undoes_later_one`. Found by the independent check of updates.

**How it showed.** A gateway whose disk hung passed a timely datagram to the log 10 s late, over another host's change. An update that came late through `/dns-query` did the same.

**Cause.** Other hosts' changes counted only against an update that came on the DNS port by TCP.

**Fix.** Every host and path counts, under [one date for every change](../delayed-changes.md#one-date-for-every-change).

**Cost.** A slow clock is refused a name that another has just changed.

**Test.** `ResentUpdateTest.aLateUpdateUndoesNoOtherHostsChangeHoweverNewItsConnection`, and the story `GivingUp`.
