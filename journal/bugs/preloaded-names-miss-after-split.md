# A name preloaded in a whole zone misses once the origin splits or merges that zone

Script: `preloaded_names_miss_after_split`. Found by the independent check of the fixes to confirmations, tickets and preloads. Version 0.3.0 has it too.

**Promise.** T6, and `preload`, which is there so that names are held in a blackout.

**How it shows.** Mars has a zone whole, and `preload` says "1 held". Earth puts the name into a new child zone, or merges the zone into its parent (`--merge`). Fifteen seconds later Earth stops, and the name misses. A name that was preloaded before the subscription is answered in both cases.

**Harm.** The name misses for the whole blackout, with no order given at Mars.

**Cause.** `Partials.keep` lists the name under its present apex and sends no request, so the origin has no subscription to move.

**Fixed** after 0.5.0, as the last section says. KC16. No fix was tried. The origin moves only the names that it has subscriptions for, and ends those of a whole zone when they change. So the replica would have to move its own rows and ask for them, whenever a zone comes or goes. Repeating the preload after the change should fetch the names; that was not tried.

## The fix

[A wanted name is a stored wish](../wanted-names.md). The tests are `WantedNamesTest.aNameOfAWholeZoneFollowsASplit` and `aNameOfAWholeZoneFollowsAMerge`.

## What an independent check then tried

An independent check ran the script on real processes. The preloaded name was answered in the outage.
