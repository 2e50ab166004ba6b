# Names of many megabytes outgrow a small machine (H12)

Script: `large_names_outgrow_small_machine`. Found while [large names](../large-names.md) were mended. **Open.**

**How it shows.** With 45 MB in four names, a gateway that is told of 256 MiB peaks at 377.

| near the peak, by its mappings | MiB |
|---|---|
| the heap | 87 |
| the table | 44 |
| probably its shards again, for an edit, until the old version is collected | 56 |
| the C library's heaps | 82 |
| the JVM and the libraries | about 100 |

**A failed attempt.** `MALLOC_MMAP_THRESHOLD_=131072` has the C library give large buffers back at once. The peak was 381, so those buffers are in use.

The JVM, the heap and one copy of the table already come to 231 MiB. So only tables that can be paged out would fit, or a limit on zones by memory, which would stop feeds that work today on a machine with swap.
