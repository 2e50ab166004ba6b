# A site that was added under `awaits-joins` could not be formed

Script: `site_added_while_joins_are_awaited_cannot_form`. It has no id. Found by the independent check of a fleet's operation.

**How it showed.** `site add` succeeded, but the folder had no deed. Headquarters then awaited that very site, and published nothing.

**Cause.** No suffix is signed over until `resume` has taken effect. The witnesses were the present keepers, even one that was added after the restore.

**Fix.** `site add` asks the test that signing asks, `Giving.isSureOf`, and is refused if that fails. Parties that were numbered since the restore are no witnesses, and displace none.

**Test.** `StandingTest.aRestoredIslandGivesANewSiteNoSuffixUntilItIsResumed`, and `ForgottenJoinsTest` for the witnesses, each of which fails without the fix.

**Cost.** No site can be added before the joins are back, or `resume --no-wait`.

## What an independent check then tried

An independent check saw `site add` refused under `awaits-joins`. It found that the new rule for witnesses causes a fault, `upgrade_ends_wait_for_joins`. A headquarters that 0.5.0 restored stops waiting as soon as it is upgraded, and denies a forgotten site's name. A backup of 0.5.0 that the new version restores is not affected.
