# A replaced folder stranded a primary

Script: `replace_strands_repeated_primary`. Found by the independent check of the fixes of restores.

**How it showed.** After `restore --replace` and a repeated `primary add`, the zone missed under `primary-behind`.

**Cause.** The zone leapt 100 million past a serial that was the primary's.

**Fix.** The restore notes the folder's serial. `primary add` before `resume` puts the withheld zone just below it, if the leap was never shown. `primary remove` leaps again. The first attempt made that an ordinary step, which the ledger refused, so it begins a new history.

**Test.** `RestorationTest.aRepeatedPrimaryNeedsOnlyTheFoldersSerial`. `restore_before_primary_add_lowers_serial` has its `--replace` again.

**Cost.** One stored field. A second `--replace` before the order is repeated finds the leap in the folder, and the zone then needs `rewind`.

## What an independent check then tried

An independent check repeated `primary add`, and then killed the gateway, took the zone over, or dropped it and added it again; no serial fell. A leap that hosts had seen under a saved `resume` was not taken back, and an IXFR from the made-up serial got the whole zone. Three gateways that one command restored followed the primary. Restored machine by machine, with the `--serial` that `restore` asks for, they still missed under `primary-behind`.
