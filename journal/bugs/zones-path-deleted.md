# A path that left `zones` with its files raised no alarm (KO20)

It was left over from [an earlier fix](config_edits_raise_no_alarm.md), and has no script.

**Cause.** Nothing said which zones the path had meant.

**Fix.** `ZoneNotes` keeps each path's zones in the data folder, at a start and at each edit of the config.

**Test.** `ConfigEditsIT.aPathThatIsTakenOutOfZonesRaisesAnAlarmThoughItsFileIsDeleted`.

**Cost.** The start of each zone file is read once in the background, and again if its folder has changed. Files that are deleted before the gateway has run for a second are never noted.

## What an independent check then tried

An independent check deleted a running gateway's folder of zones, and took it out of the config. The alarm came, and was there again after a kill and a restart.
