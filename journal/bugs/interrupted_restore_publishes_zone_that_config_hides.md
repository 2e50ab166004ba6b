# An interrupted restore published a zone that the config hides

Script: `interrupted_restore_publishes_zone_that_config_hides`. Found by the independent check of the operator's tools.

**How it showed.** `restore --replace` was killed just after it took effect. The config's pattern was never hidden again, and after `resume` Mars read the zone.

**Cause.** The folder's record of its settings is reset after the state is replaced. The old record said that the island agreed with the config.

**Fix.** Hiding after a restore [no longer rests on that record](salvage_publishes_zone_that_config_hides.md).

**Test.** `OrderReachIT.theConfigHidesAgainThoughItsRecordIsFromBeforeTheRestore` leaves the old record in place.

**Cost.** None. After such a kill, another item of the config that the backup lacks still raises no `config-ignored`. The list that `resume` prints shows what is in force.

**Rejected.** Setting the record aside with the old state. `form` takes a folder without one for an interrupted founding.
