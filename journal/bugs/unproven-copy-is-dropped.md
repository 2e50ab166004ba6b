# An unproven copy of a lost branch was dropped with its zone

Found by seed 5110799 on `5abc70d4`. **Fixed.**

**How it showed.** An island held names of a zone, subscribed, and got a hub's copy that was one change behind them. So the copy was withheld. The origin's disks had gone back to before both versions, and its operator then hid the zone. The island dropped the copy with no alarm, though it had changes that the origin had lost. The hub still had them.

**Cause.** `Branches.hasOwnChanges` left out unproven zones, whose stamp is that of the names and not of the copy.

**Fix.** Such a copy is set aside if the origin has forgotten the names that it replaced. That was already the rule for a zone that stays listed.

**Test.** `BranchesTest.aRemovedZonesCopyThatIsBehindItsNamesIsSetAsideOnlyAfterARollback`, whose rollback fails without the fix.
