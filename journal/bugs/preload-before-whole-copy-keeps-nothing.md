# A pending preload is lost if the whole copy comes before its reply

Script: `preload_before_whole_copy_keeps_nothing`. Found by the independent check of the fixes to confirmations, tickets and preloads. Main had it before [the fix for whole zones](preload-of-whole-zone-keeps-nothing.md) too; 0.3.0 was not tried.

**Promise.** docs/reference/misses.md: when a whole zone becomes partial, the names that were preloaded keep their answers.

**How it shows.** Mars subscribes, and preloads two names while the copy is on its way. The copy comes before their reply. After `unsubscribe`, both miss in an outage. Repeating the preload once the zone is whole keeps them.

**Harm.** The names miss for the whole blackout.

**Cause.** By the code: `Partials.keep` lists nothing as the zone is not yet whole, and `EarlyReplies.passOver` lists nothing as it is whole by the reply.

**Fixed** after 0.5.0, as the last section says. KC16. No fix was tried. `passOver` could list every name that was asked for, but a reply does not tell a preload from a ticket. Every confirmation of an absent name would then take a row for weeks, and count towards the limit of names.

## The fix

[A wanted name is a stored wish](../wanted-names.md). The tests are `WantedNamesTest.aPreloadThatAWholeCopyOvertakesIsKept` and `KeptAliasesTest.soItIsIfThatZoneTurnsPartialByAnOrderOfItsOwn`.

## What an independent check then tried

An independent check ran the script on real processes. Both preloaded names were answered in the outage.
