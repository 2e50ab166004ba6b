# A name that was kept for long lost its target

Script: `long_kept_alias_loses_its_target`. Found by the independent check of 4e555b16f.

**How it showed.** With `keep_unused_days = 800`, a name that was unused for 60 days became an alias. Its target was never fetched.

**Cause.** The review of unused names read the setting, and `Keeper` used 45 days. A command cannot read a gateway's config.

**Fix.** The leader logs its setting, and `Holdings.isUnused` is the one definition.

**Cost.** A new command and a new row.

**Test.** `PinsTest.aNameThatIsKeptForLongGetsTheTargetOfItsNewAlias`.
