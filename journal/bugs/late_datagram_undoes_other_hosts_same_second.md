# A late datagram undoes another host's change of the same second

Script: `late_datagram_undoes_other_hosts_same_second`. Found by the independent check of delayed changes. 4e555b16f has it too.

**Cause.** A time of signing is a whole second, and `Updater.update` dates it at that second's end. Another's change within it counts as earlier.

**Fix.** A late update is dated at the start of its second. Which updates count as late is unchanged.

**Cost.** A late update gets SERVFAIL if another changed its name earlier in that second. `aChangeInTheSecondOfItsSigningMayHaveComeFirst` forbade that, but the two orders look the same, and a refusal can be retried.

**Test.** `ResentUpdateTest.norAChangeInTheSecondOfItsSigning`.
