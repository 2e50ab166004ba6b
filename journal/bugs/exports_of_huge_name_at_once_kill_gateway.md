# Exports of a huge name end a small gateway

Script: `exports_of_huge_name_at_once_kill_gateway`. It has no id. Found by the independent check of [the mend for transfers](transfers_of_huge_names_at_once_exhaust_heap.md), which missed it.

**How it shows.** Six exports at once of a zone with a name of 14 MiB end a gateway of 256 MiB. One after another, they pass. That breaks L4.

**Cause.** `ZoneRoutes.export` took each name whole, and charged nothing to the call.

**Fix.** An export reads a large name in parts of 256 KiB, and its call is charged for one part. The six exports now all come whole.
The transfers' batches would have done too, but their order differs from node to node, and exports are compared line by line.

**Test.** `WholeZoneReadingTest.largeNamesComeInSmallBatches`.
