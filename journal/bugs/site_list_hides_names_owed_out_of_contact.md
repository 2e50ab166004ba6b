# `site list` forgot a lost change at a restart

Script: `site_list_hides_names_owed_out_of_contact`. It has no id. Found by the independent check of the second mends for fleets.

**How it showed.** A change to a fetched name was lost on a fading link, and headquarters restarted between contacts. The list said "0 behind".

**Cause.** `SiteStatus.otherLags` needed the link's silence, which a restart forgets.

**Fix.** A reply that has gone unacknowledged for 30 s counts too.

**Test.** `FleetOperatorTest.andOneWhoseSilenceARestartBetweenContactsHasForgotten`, which fails without the fix.

**Cost.** A site with a longer round trip is listed until its acknowledgement comes, as for whole zones.

## What an independent check then tried

An independent check ran the script on real processes. The site was listed as behind.
