# A hung disk passed for healthy

Found by the independent check of the core (`hung_disk_after_updates_passes_for_healthy`), on 4e555b16f. No update was saved, and the status said "healthy" for as long as the hang lasted.

**Cause.** One thread grew the file `reserve` and raised the alarms. If the reserve was due to grow, that thread waited for the disk. Edits of the config waited too.

**Fix.** `StartReserve.poll` hands its look to a thread of its own, and begins no other until that has ended. Nothing else in that loop writes to the disk. Moving the alarms to their own thread would have left the config stuck.

**Cost.** One more idle thread.

**Test.** `StartReserveTest.aHungDiskDoesNotHoldThePollingThread`.
