# The status of many zones exhausted the heap

`status_of_many_zones_exhausts_heap.py`. The independent check of limits found it.

**How it showed.** A hundred hosts read the status of 40,000 zones at once, and a gateway of 512 MiB ended.

**Cause.** Each call made over 20 MB before it was charged.

**Fix.** [Listings take turns](../charging-calls.md), and their rows are made as they are written and charged.

**Cost.** Some of the calls get 429.

**Test.** `ListingsTest` and `RouteMemoryIT`.
