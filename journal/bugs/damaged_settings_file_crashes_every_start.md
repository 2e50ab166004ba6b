# A damaged `settings.json` ended the gateway at every start

Script: `damaged_settings_file_crashes_every_start`. Found by the check of the cluster's core.

**How it showed.** One bit turned `key` into `kex`, and each start ended with a `NullPointerException`.

**Cause.** The file was read into a `Setting` that lacked a field. Two equal entries would have thrown too.

**Fix.** A `Setting` needs all its fields, so such a file counts as missing, and is written again.

**Test.** `SettingsFileTest` flips each bit of the file in turn.

**Cost.** None.

**Way not taken.** A checksum would change a file that 0.3 must still read if a gateway goes back. A flipped bit inside a value is therefore taken for an edit of the config, which can raise `config-ignored`.

## What the independent checks tried

The independent check read the change and ran the script. All three starts went well.
