# The simulation wanted a denial from an island that must not give one

Found by fresh seeds: 7100181, 7100306, 7100381, 7100656, 7100681, 7101056, 7101681 and 7101882.

**How it showed.** After a restore or salvage in a blackout, and `serve-stale`, a fetched alias to an own name missed. That broke `NOTHING_IS_THROWN_AWAY`.

**Cause.** The alias was still held. In all eight seeds its target was absent from an own zone, and the island was an authority that might have [forgotten its first site](restore_denies_first_site.md). Such a name misses until a neighbour is heard or `resume --no-wait` is given. The check of local names had been told of that rule, and `Blackout` had not.

**Why the product stays.** The restored island holds the same bytes whether or not a site has joined at that name. To deny it would bring the wrong answer back. `serve-stale` accepts old data of another island, and says nothing about sites.

**A changed check.** `Blackout` sets a name aside only if its first link is held, its target is absent from an own zone, and the island awaits a first site. It then gives that order, still with no link, and demands and judges those answers too. All eight seeds take this path and pass. Other seeds run as before.

**A wrong guess.** Names under a wildcard were suspected too. They answer.

## What an independent check tried

An independent check read the change and ran seeds 7100181 and 7100306, which give the order and pass. The old demand contradicted the runbook, and the names set aside are still demanded and judged with no link, so it holds the check to be as strict as the promise allows. The check takes the island's word that it awaits a first site, as the check of local names does.
