# Three small faults of orders (KO31)

[Independent checks before 0.4](../promises-checked.md) saw them. None has a script.

| fault | cause | now |
|---|---|---|
| `names drop` said that each name is served for a round trip, also where its zone is whole or gone | one sentence for all | Mended: it says so only of names that a partial replica answers. `NamesCommandTest` checks the wording. |
| A preview of `salvage` rewrites RocksDB's files | it opens the log for writing | **Open,** and not attempted: `salvage-preview-writes`. The zones were the same afterwards. To try: open a copy of the log. |
| `adopt` lists a transaction as lost that the origin has again | `Adoption` compares places in the history, and has not seen the new epoch's records | **Open,** and not attempted: `refetched-transaction-is-listed-as-lost`, which repeats an update in place of a transfer. It overstates the loss. |
