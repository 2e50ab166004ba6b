# A second export of one version undid the first one's edit

Script: `second_export_undoes_other_edit`. The rest of KL2. Found by the independent check of the fixes for loads.

**How it showed.** Two operators exported one version. The second load deleted a TXT record that the first had added, or brought back a host that it had deleted.

**Cause.** The two files had one base, and [their records cannot tell](stale_export_deletes_later_loads_without_updates.md) a second export from a second edit. No deletion was guarded at all.

**Fix.** `zone export` prints a comment that holds a random number, and the load keeps it with the base. A file with another number, or another base, may undo no addition or deletion since its export.
The command writes the comment, and not the gateway, since programs compare the exports that they fetch from several gateways. It is a line of its own, which 0.5.0 ignores in a move.

The first form had two faults. The comment came last, so a large file was sent twice. And the command joined the number to the base, which a gateway of 0.5.0 refused (`export_is_refused_by_unswitched_taker`, found by the independent check of the moves). It now travels in a header.

**Tests.** `UpgradeFrom05IT.aNumberedExportIsLoadedAtAGatewayThatHasNotBeenUpgraded`. `KeptUpdatesIT`: `soIsOneThatSharesAnAdditionWithTheFirst` and `aSecondExportUndoesNeitherADeletionNorAnAdditionToTheSetThatItChanges`.

**Cost.** Four bytes a load. Two runs of the command now differ in their second line.

**What was left, until [the file's place was sent](copy-of-an-export-undoes-its-edit.md).** Two copies of one export, or two exports over HTTP, are byte for byte what one file would be after two edits. So no fix seemed possible: O19 promises that one file can be edited and loaded again and again, and the gateway gets the same bytes in the same order in both cases. It must take both or break that promise. A change of a TTL alone is not guarded in a zone that takes the file.

## What an independent check then tried

An independent check ran the script, which passed. After a kill, a second export was still refused, and the first could take back its own deletion. A second export still undoes edits of a TTL and of the SOA in a zone with updates (`second_export_undoes_ttl_and_soa`).
