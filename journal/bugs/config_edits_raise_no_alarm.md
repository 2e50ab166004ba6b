# Some edits of a config had no effect and raised no alarm

Script: `config_edits_raise_no_alarm` (K109). Found when the list of known bugs was tried.

**How it showed.** An edit of `zones`, `stale_after_s`, `[members]`, `party_keys` or the federation file was only logged.

**Cause.** These were not compared with the island's state, so an alarm could not have cleared when the matching order was given.

**Fix.** Each edited item is now compared, and raises `config-ignored` until the island agrees or the edit is undone.

| item | agrees when |
|---|---|
| a member | the voters have it, or no longer have it |
| a party key | the directory lists it for this island, or no longer does |
| a party, or a link's contacts | the directory has the same, contacts that are over aside |
| a path in `zones` | the island has its files' zones with that bound; or, for one taken out, has none that no other path names |

The federation file is noted party by party and link by link. As one item, any edit would have raised the alarm for good once a key had been rotated anywhere.
A record of version 0.3 has only the one item, so the file as it is at the upgrade counts as settled.
Zone files are read only after an edit, as far as their SOA, and not on the state loop.

**Test.** `ConfigEditsIT.editsOfWhatTheIslandWasFormedFromRaiseAnAlarmUntilItAgrees`.

**An ION or HDTN plan** that the federation file names was read again only at the next edit or start (`plan-file-edit-unseen`). A gateway now watches it too, so deleting it raises `bad-config`.
The tests are `ConfigEditsIT.anEditOfAnIonFileAloneRaisesAnAlarm` and `MendedConfigTest.aGatewayReadsAnIonFileThatWasEditedOrMended`.

**Left then, and mended in 0.6** ([the plan](plan-file-edit-unseen.md), [the path](zones-path-deleted.md)). A relay does not watch that plan. It acts on what it reads, so a file that is half written could overrule contacts that it has learnt since. `MendedConfigTest.aRelayTakesOnSuchAnEditOrRaisesAnAlarm` is expected to fail.
If a path is taken out of `zones` and its files are deleted too, nothing says which zones it meant. The data folder would have to note each path's zones, and keep that current as files are added, which was not built.
`ConfigEditsIT.aPathThatIsTakenOutOfZonesRaisesAnAlarmThoughItsFileIsDeleted` is expected to fail, as `zones-path-deleted`.
The script `edit_of_zones_passes_for_a_move` shows a path that is replaced by another of the same name.

**An independent check reports:** "I upgraded from 0.3.0, went back, replaced a member, replaced a plan, added a party, exported, added and removed a zone and moved the site folder, and all held but the move, which raises a lasting false alarm (moved_site_folder_raises_false_alarm)."

**An independent check of the fix reports:** "I edited, emptied, half wrote, deleted, linked and renamed ION and HDTN plans under a running gateway, restarted it and replaced the plan. Each alarm came and cleared as documented, and a mere touch raised none."
