# A second restore deleted the only copy of an update

Script: `second_restore_deletes_set_aside`. Found by the check of other checks' suspicions.

**How it showed.** `restore --replace` was run twice. The second run deleted `set-aside/`, which held the state that had really run, and put the first run's there.

**Cause.** Each replacement deleted `set-aside/`, whatever it held.

**Fix.** The earlier folder is renamed to `set-aside-N/`. Only a refill deletes anything, and only what the last refill set aside: the peers had all that was in it, and a node that is refilled again and again would otherwise fill its disk.
A restore or salvage now also copies `tickets/` there. It used to be left in place and overwritten, with the last tickets in it.

**Test.** `ReplacementTest.onlyWhatARefillSetAsideIsEverDeleted`. It fails if the earlier folder is deleted.

**Cost.** Each restore or salvage keeps one copy of the state until the operator deletes it.

## What the independent checks tried

The independent check repeated `restore --replace` eleven times on each of two folders, killing ten of the runs. The earlier folders stayed as `set-aside-N/`, and the island started.
