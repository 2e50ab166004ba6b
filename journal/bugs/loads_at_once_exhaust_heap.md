# Loads at once exhausted the heap

`loads_at_once_exhaust_heap.py`. The independent check of limits found it.

**How it showed.** Seven loads of 200,000 changed names each ended a gateway of 512 MiB.

**Cause.** Each load had a quarter of the heap to itself.

**Fix.** The difference and the uploaded table are [charged to the call](../charging-calls.md).

**Cost.** Loads that do not fit get 429, and must be given again.

**Test.** `RouteMemoryIT`.
