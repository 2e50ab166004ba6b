# Damage that was met outside a command ended the gateway

K75. Found by reading the manual.

**How it showed.** The leader read a zone's history to send it to a subscriber, and the read met damage. The exception left the loop's task, which ended the process.

**Cause.** The store reported the damage, but the subjects' own tasks did not catch what it threw.

**Fix.** The loop that the subjects are given ends only the task that meets damage, and keeps its timers. The node goes back to its checkpoint, as for any damage, and every subject reloads.

**Test.** `DamagedStoreTest`, which also checks that the subscriber gets the rest. It ended in the exception without the fix. The damage is a stand-in, `RottingDisk`, since caches decide when a real table is read.

**Cost.** None.

## What the independent checks tried

The independent check only read this fix, and found no fault.
