# A rebuilt island awaits a zone that it merged into its own

**Open.** Script: `checks/known/rebuilt_island_awaits_zone_merged_as_the_manual_says.py`. It has no id. Found by the independent check of the mends for moves.

**How it shows.** The merged names miss under `zone-awaited`.

**Cause.** `Taking.wasMerged` needs the parent's ceiling in the papers, and the taker's own zone has none there.

No fix has been tried.
