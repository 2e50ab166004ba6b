# Damaged history cost a lone gateway everything since its backup

Script: `damaged_history_loses_lone_gateway` (K5). Found when the list of known bugs was tried.

**How it showed.** One bit went bad in a checkpoint, in a record that only the zone's history still had. The gateway did not answer again, `salvage` refused the folder, and a restore lost five acknowledged updates.

**Cause.** A start and a salvage both wanted every file whole, and there was one checkpoint.

**Fix.** It has three parts.

- With under three members, the checkpoint before the newest stays as a spare. If the newest is damaged and the log reaches from the spare to it, the node goes back unaided. That covers every file that the two do not share.
- `salvage` copies a store with a damaged table row by row. A zone whose history cannot be read starts its history at its head, and the command lists it.
- `salvage` reads round damage in the log, up to the first entry that it needs and lacks, and says so. On the way we found that the failed start itself destroyed what followed the damage: RocksDB deletes it when it opens a store to write. The log is now tried read-only first.

**Tests.** `DamagedFolderTest.aLoneGatewayIsSalvagedWithoutItsDamagedHistory` ends in a refusal without the fix, and `aLoneGatewayIsSalvagedPastDamageToALogEntryThatItsCheckpointCovers` fails without the read-only try. The test of each file in turn lets a lone gateway refuse only for its log, its ticket journal or a table.

**Cost.** A small island's folder holds one more checkpoint, until its disk is short of room. A start reads the log's write-ahead files twice.

**Mended later.** [Damage to a file that both checkpoints share](k05-lone-gateway-loses-a-large-zones-file.md), and [to the log's own manifest](damaged-log-manifest.md).

**Ways not taken.** A file's CRC-32C is enough to find and undo one flipped bit. That would have passed the script, and mended no bad sector.

## What the independent checks tried

The independent check flipped a bit in the newest checkpoint 8 times under load, and the gateway went back to its spare with no loss. It ran `salvage` on 72 copies of a folder with one file of the log or the checkpoint damaged, and none lost an update in silence; two, with a table that both checkpoints share, were refused. It found that a bit at the end of an old log table cost all updates since the checkpoint (`old_log_table_costs_salvage_newer_updates`), and that `salvage` did not tell of a damaged ticket journal (`salvage_is_silent_on_damaged_tickets`).

The independent check damaged the file of a lone gateway's large values, while it ran and after a power cut. The twin took its place both times, and a backup then passed.
