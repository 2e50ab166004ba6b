# An unrelated order carried out a local entry

Script: `unrelated_order_carries_out_local_entry`. Found by the independent checks of 0.5.0.

**How it showed.** After `party add --local`, a `site add` moved a suffix that it had nothing to do with.

**Cause.** Every order compared all deeds with the entries, local ones included.

**Fix.** An order bears on a suffix only if it states the entry of the island that is to have it, changes which island that is, or removes its holder. An unchanged entry is stated again if a suffix has yet to follow it, so the taker also gets the entry.

**Test.** `FleetOrdersTest.anOrderCarriesOutALocalEntryOnlyIfItStatesIt`, which fails without the fix.

**A wrong guess.** `party add` with an unchanged entry stated nothing, and had worked only through this fault. The first fix so broke the remedy for `suffix-unoffered`, and the test showed it.

## What an independent check then tried

An independent check ran the script, which passed. Ordinary moves still took place, from the authority and from another island.
