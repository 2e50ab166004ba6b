# A second restore resumed a zone that was left out

Script: `second_restore_resumes_excepted_zone`. Found by the independent check of the fixes of leaks and rights.

**How it showed.** After `resume --all --except shop.earth.`, a backup and a restore, `resume --all` served that zone.

**Cause.** `pause` kept the name, but only suffixes counted as awaiting an order.

**Fix.** The names that were left out, also by a saved order, are among those that await one.

**Test.** `OwnSuffixesTest.aNameBelowASuffixStaysLeftOutThroughFurtherRestores`.

## What an independent check then tried

An independent check ran the script, which passes. A zone that 0.5.0 had left out also stayed out when the new package restored that version's backup.
