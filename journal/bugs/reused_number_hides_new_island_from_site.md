# A removed site's number hid a new island

Script: `reused_number_hides_new_island_from_site`. Found by the independent checks of 0.5.0.

**How it showed.** A site that was away never took the entry of an island with the number of a removed site.

**Cause.** `party add` took the number. The site was sent the new entry before the briefing with the removal, and found the number in use.

**Fix.** `party add` refuses a retired number, except to the party that had it. The topics that a site is owed are also written before any statement for all.

**Test.** `FleetOrdersTest.aRemovedPartysNumberGoesToNoOther`, which fails without the fix.

**Cost.** A script that gave such a number is refused, and told a free one.

## What an independent check then tried

An independent check ran the script, and the number was refused. A removed site could still be entered again under its own number.
