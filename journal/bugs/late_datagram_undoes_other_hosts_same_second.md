# A late datagram undoes another host's change of the same second

Script: `late_datagram_undoes_other_hosts_same_second`. Found by the independent check of delayed changes. 4e555b16f has it too. **Open.**

**Cause.** A time of signing is a whole second, and `Updater.update` dates it at that second's end. Another's change within it counts as earlier.

**Plan.** Date a late update at the start of its second. That deletes the rounding. It also refuses a late update whose name changed just before it was signed, which `ResentUpdateTest.aChangeInTheSecondOfItsSigningMayHaveComeFirst` forbids. Nothing was tried.
