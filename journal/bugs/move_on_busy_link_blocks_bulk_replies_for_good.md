# A move on a busy link blocked bulk replies for good

Script: `move_on_busy_link_blocks_bulk_replies_for_good`. Found by the record that was judged against every promise.

**How it showed.** A zone moved while a large change to its held names was crossing a thin link. After that no preloaded name of any other zone of the old origin arrived, and a ticket for one stayed pending.

**Cause.** The first part of the change was staged, and its seal was dropped, as the zone was no longer that origin's. A late reply waits until its zones have nothing staged, and an origin's late replies share one queue.

**Fix.** The same as for [a zone that moves back](zone_that_moves_back_serves_old_records_for_good.md): `Leftovers` drops the staged sections. Names that they answered stop being outstanding, so their tickets ask the new origin.
Entering format 4 frees a queue that is already stuck.

**Test.** `BusyMoveTest.bulkRepliesForOtherZonesGoOn`, in format 4 and across the upgrade. Without the fix the staged rows are still there a minute after the move, and the later name never comes.

**Cost.** Each change of suffixes looks at three tables for each origin that was ever asked.

## What the independent checks tried

After the independent check's twelve moves on busy links, all 368 tickets had been answered, and preloaded names of another zone arrived. That held across the upgrade too.
