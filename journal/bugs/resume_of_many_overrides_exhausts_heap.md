# Plain `resume` with many overrides exhausted the heap

`resume_of_many_overrides_exhausts_heap.py`. The independent check of limits found it.

**How it showed.** A restored gateway of 256 MiB with 300,000 overriding records ended as it listed them.

**Cause.** Their texts were listed on the state loop, uncharged.

**Fix.** They are [streamed](../charging-calls.md) by `OverrideList`.

**Cost.** None.

**Test.** `RouteMemoryIT`.
