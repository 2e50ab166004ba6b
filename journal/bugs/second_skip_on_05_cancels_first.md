# On data of 0.5, a second `skip` replaced the first

Script: `second_skip_on_05_cancels_first`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** Two orders both reported success, as the runbook says that they add up. The salvage left out only the second entry.

**Cause.** The last 0.5 runs that folder, and keeps one order.

**Fix.** Before it hands over, `skip` reads a copy of the log. It refuses while an order for another entry has been neither passed nor voted on. The script now takes that refusal as right.

**Test.** `UpgradeFrom05IT.aSkipThatWouldCostLaterUpdatesIsRefusedAndASalvageKeepsThem`.

**What is left.** A salvage of such a folder cannot pass two entries that both hang or end the process, since the last 0.5 replays it. They must be skipped by starting the gateways, which loses later changes.

## What an independent check tried

An independent check gave a second order for a later entry and for an earlier one, and both were refused. An order was taken after `--cancel`, and after the first had been carried out. It found no fault.
