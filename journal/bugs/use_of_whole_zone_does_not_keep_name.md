# A fetched name expires while it is used in a whole zone

Script: `use_of_whole_zone_does_not_keep_name`. Found by the independent check of the core.

**How it shows.** After a subscription of over 45 days, `unsubscribe` loses every fetched name, even one in constant use. Version 0.3.0 misses too.

**Cause.** Lookups and preloads noted a use only in a partial zone, while the review expired the listed names of whole zones too.

**Fix.** Lookups note the names that they read from whole zones, in bits of their own (`Usage`). From format 4 a preload or a ticket's answer counts there too.

**Test.** `NamesInUseTest.aUseCountsWhileTheZoneIsWhole`.

**Cost.** 512 KiB more memory, and one bit read for each name that a lookup reads from a whole zone. Its effect on speed was not measured. New names in whole zones also start a review of the held names.

**Not chosen.** With shared bits, millions of whole zones' names would keep all junk alive. With no expiry in whole zones, their listed names would count against the limit of names for ever.

**An independent check of the fix reports:** "The script passes. No variations were run."
