# A call with lines for two zones spread a large transaction's hold

Script: `large_transaction_holds_up_other_zone`. Found by the check of clients and access.

**How it showed.** While a large transaction went into one zone, a call had lines for that zone and a second. Other clients' updates of the second zone then waited too.

**Cause.** `RequestQueue.hold` held every zone of a held request.

**Fix.** It holds only the busy zone, and keeps order [by connection](pipelined_updates_change_order.md). An HTTP call has one request under way at a time, so it needs no more.

**Test.** `UpdaterTest.anUpdateWaitsForThoseBeforeItOnItsConnectionAndForNoOther` has such a call. In the script, the longest wait is now 0.3 s.

**Cost.** None is known.

## What the independent checks tried

The independent check read the queue's new rule and found no fault. It ran updates of other zones beside large transactions and kills, and they were all served, but it did not time their waits.
