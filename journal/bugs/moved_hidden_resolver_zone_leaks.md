# A hidden zone from a resolver leaks at its new island until the old one is heard

Script: `moved_hidden_resolver_zone_leaks`. Found by the independent check of the fixes to moves and secondaries. **Open.**

**How it shows.** Earth hides a zone that it takes from a resolver, and is cut off. The suffix goes to Luna, which gives `resolver add`. Mars reads the zone's records at once.

**Cause.** Such a zone has no export to carry the mark, and [the wait for the old island](hidden-moved-unheard.md) holds back only whole zones (`Vetting.replaced`, `Subscriptions.isHeldBack`).

**Why it is open.** No fix was tried. Other islands' requests for a resolver's zone would have to wait too, and be taken up when the wait ends. There was no time left to have that checked.

**Way round.** `hide` the zone at the new island before adding it.
