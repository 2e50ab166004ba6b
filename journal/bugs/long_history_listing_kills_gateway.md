# A long history ended a gateway

`long_history_listing_kills_gateway.py`. The independent check of limits found it. `long_history_exhausts_heap` is the same bug.

**How it showed.** `history --limit 1000` of large transactions ran a gateway of 512 MiB out of heap.

**Cause.** The texts of 200,000 records were kept, and then copied twice.

**Fix.** The history is [streamed](../charging-calls.md), one transaction at a time.

**Cost.** An error midway cuts the reply off.

**Test.** `RouteMemoryIT`.
