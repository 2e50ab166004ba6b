# Three small faults of orders (KO31)

[Independent checks before 0.4](../promises-checked.md) saw them. None has a script.

| fault | cause | now |
|---|---|---|
| `names drop` said that each name is served for a round trip, also where its zone is whole or gone | one sentence for all | Mended: it says so only of names that a partial replica answers. `NamesCommandTest` checks the wording. |
| A preview of `salvage` rewrites RocksDB's files | it opens the log for writing | Mended (`salvage-preview-writes`): a salvage opens a copy in scratch, whose tables are hard links. That costs room for the log's other files. `FoundingIT.aPreviewOfASalvageLeavesTheLogsFilesAlone` was expected to fail, and passes. By reading, the log is still opened in place if the copy fails, if the newest checkpoint is damaged and an earlier one is tried, or if 0.5 replays it. Those cases have no test. |
| `adopt` lists a transaction as lost that the origin has again | `Adoption` compares places in the history, and has not seen the new epoch's records | **Open,** and not attempted: `refetched-transaction-is-listed-as-lost`, which repeats an update in place of a transfer. It overstates the loss. |

## What an independent check then tried

An independent check previewed a salvage twice on a killed gateway, and no file outside scratch changed. The salvage then kept all five updates, as did one that was interrupted and repeated. It did not try a damaged log or a full disk.
