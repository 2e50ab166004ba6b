# Exports of a huge name end a small gateway

**Open.** Script: `checks/known/exports_of_huge_name_at_once_kill_gateway.py`. It has no id. Found by the independent check of [the mend for transfers](transfers_of_huge_names_at_once_exhaust_heap.md), which missed it.

**How it shows.** Six exports at once of a zone with a name of 14 MiB end a gateway of 256 MiB. One after another, they pass. That breaks L4.

**Cause, by reading.** `ZoneRoutes.export` takes each name whole, and charges nothing to the call.

No fix has been tried. The transfers' batches are not in order of name, which an export is.
