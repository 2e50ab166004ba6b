# A late datagram undid its host's update of the same second

Script: `late_datagram_undoes_next_seconds_update`. Found by the independent check of updates.

**How it showed.** A DHCP server's first try came 10 s late, and put back the address that it had replaced within 0.8 s.

**Cause.** `SigningOrder` refused only what was signed 2 s before another update, however late it came.

**Fix.** Each row also has the time at which the log took the update, and its connection. A late update that was signed no later, and took 2 s longer to come, is refused. Updates on one connection are in order already.

**Cost.** 16 more bytes in each row.

**Test.** `ResentUpdateTest.norWhatItsHostSignedWithinASecond` and `butAConnectionKeepsItsOwnUpdatesInOrder`.
