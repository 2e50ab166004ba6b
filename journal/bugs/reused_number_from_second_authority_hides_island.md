# A second authority gave out a removed site's number

Script: `reused_number_from_second_authority_hides_island`. Found by the independent checks of 0.5.0.

**How it showed.** As in [the case of one authority](reused_number_hides_new_island_from_site.md), with the site in reach.

**Cause.** Headquarters heard the removal and the entry in one batch.

**Fix.** The same.

**Test.** `FleetOrdersTest.aRemovedPartysNumberGoesToNoOther`, which fails without the fix. It gives the order at the second authority.

## What an independent check then tried

An independent check ran the script. The second authority refused the number, and named a free one.
