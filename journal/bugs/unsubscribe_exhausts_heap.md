# `unsubscribe` exhausts the heap

**Fixed.** Script: `unsubscribe_exhausts_heap`. Found by an independent check of 0.5.0.

**How it showed.** A gateway of 512 MiB ended at every start, once a zone with a million preloaded names was to turn partial.

**Cause.** One log entry built a list of all kept names, and a map of their verdicts.

**Fix.** `Asking.keepNames` reads the names a page at a time, and packs each verdict as it is made.

**Test.** `LargeUnsubscribeTest` keeps 160 MB of verdicts in a heap of 96 MiB.

**Cost.** None. The entry still takes time in proportion to the names.

## What an independent check then tried

An independent check ran the script, with a million names in 512 MiB. The gateway answered before and after a restart, and never ran out of heap.
