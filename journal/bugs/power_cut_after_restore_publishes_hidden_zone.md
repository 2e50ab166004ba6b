# A power cut could lose the record of the config's settings

Script: `power_cut_after_restore_publishes_hidden_zone`. It was a suspicion in the list of known bugs, and was shown by the record that was judged against every promise.

**Cause.** `settings.json` was renamed into place with no sync. If it was lost, new `hide` patterns were not carried out. If a restore's version was lost, the earlier one said that the config's patterns were in force, though the backup lacked them.

**Fix.** The file and its folder are synced. A gateway with no record now [hides the patterns anyway](hide_in_config_of_emptied_gateway_leaks.md).

**Test.** `ConfigEditsIT.aGatewayWithNoRecordOfItsSettingsHidesANewPattern` deletes the file, and failed without the fix. No test shows the sync itself.

**Cost.** Two syncs on the state loop for each edit of a config.

## What the independent checks tried

The independent check read the change and ran the script again, and nothing leaked. It tried no variant.
