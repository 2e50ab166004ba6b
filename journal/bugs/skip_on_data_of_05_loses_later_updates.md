# A skip on data of 0.5 lost later updates

The independent check of the members' fixes found it. Script: `skip_on_data_of_05_loses_later_updates`.

**How it showed.** The new package's `skip`, on a folder of 0.5.0, also dropped five later acknowledged updates, though the runbook said that they apply.

**Cause.** The last 0.5 runs that folder, and there [a skip ends the session](skip_loses_later_updates.md). That rule is replicated, so it cannot change. A salvage of such a folder did the same.

**Fix.** There `skip` refuses if the log has later commands of the session. A salvage is one gateway's work, so it now keeps them, unless the island had already skipped the entry. `skip --force` records the order for it, since a salvage cannot find by itself an entry that hangs or ends the process.

**Test.** `UpgradeFrom05IT.aSkipThatWouldCostLaterUpdatesIsRefusedAndASalvageKeepsThem`.

**Cost.** Such an island needs a salvage. The refusal also comes where the later commands were never acknowledged, as the log does not say. Gateways that are started after `--force` lose them as before.

## What an independent check then tried

An independent check saw `skip` refused on a lone gateway of 0.5.0. After `--force` and a salvage, only the chosen entry's update was gone, and later ones of the same zone and another were kept. It did not try three gateways, or a command in parts.
