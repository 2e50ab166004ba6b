# A power cut could lose the record of the config's settings

A suspicion about hiding in the list of known bugs. It was confirmed by reading, and no power cut was staged.

**Cause.** `settings.json` was renamed into place with no sync. If it was lost, new `hide` patterns were not carried out. If a restore's version was lost, the earlier one said that the config's patterns were in force, though the backup lacked them.

**Fix.** The file and its folder are synced. A gateway with no record now [hides the patterns anyway](hide_in_config_of_emptied_gateway_leaks.md).

**Test.** `ConfigEditsIT.aGatewayWithNoRecordOfItsSettingsHidesANewPattern` deletes the file, and failed without the fix. No test shows the sync itself.

**Cost.** Two syncs on the state loop for each edit of a config.
