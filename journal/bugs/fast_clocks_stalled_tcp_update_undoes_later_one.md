# A stall in a connection hid a fast clock's lead

Script: `fast_clocks_stalled_tcp_update_undoes_later_one`. Found by the independent check of delayed changes. The mend be156ed2f brought it.

**How it showed.** A clock was 5 s fast, and its update lay 5 s in a new connection. It looked new, and undid a later change.

**Cause.** The connection's silence counted only if the time of signing had yet to come.

**Fix.** It also counts for a connection's first update.

**Cost.** A right clock's first update after a silence gets SERVFAIL if another changed one of its names in that silence. The two cases are the same bytes at the same time.

**Test.** `ResentUpdateTest.aStallThatHidesAClocksLeadIsSeenOnItsConnection`.
