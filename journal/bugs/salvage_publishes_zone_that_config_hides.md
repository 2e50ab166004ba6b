# A salvage published a zone that the config hides

Script: `salvage_publishes_zone_that_config_hides`. Found by an independent check of 0.5.0.

**How it showed.** The salvage lost the log entry that carried out the config's `hide`. After `resume`, Mars read the zone.

**Cause.** Only `restore` reset the folder's record of its settings. The old record said that the island agreed with the config.

**Fix.** `restore` and `salvage` share that step. Hiding also no longer rests on the record: an island that was ever restored hides each pattern of a config that it has not published since the last restore (`Feeds.mayHaveLostHide`). That covers a record that was not rewritten, a member that comes back with an old or empty folder, and a suffix that arrives later.

**Test.** `OrderReachIT.aSalvageCountsTheConfigAnew` and `theConfigHidesAgainThoughItsRecordIsFromBeforeTheRestore`.

**Cost.** After a salvage, a pattern that was published but left in the config is hidden again, as after a restore.

**A related lead.** Once, a scripted `resume --all` beat a `hide` that was only in the last-started gateway's config. Reading showed two gaps, both now closed: a proposal that failed during the election waited 2 s for its retry, and a gateway could take `resume` before it had looked at its own config. Neither race has a test of its own.
In three restores of three gateways, with the pattern in the third config alone, it was in force by the time that all three answered. A gateway that has not yet joined cannot tell the others of its config, so the manual asks for the patterns in every config.

## What an independent check then tried

An independent check reran the script, and one that kills `restore --replace` near its end. In both the config's pattern was hidden again, and the neighbour got NXDOMAIN. It did not try three gateways.
