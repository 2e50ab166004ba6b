# A dozen large names in a small zone exhausted the heap

Script: `large_names_in_one_shard_exhaust_heap`. Found by the independent check of the core.

**How it showed.** Fourteen transactions each gave one name 15 MB of records. About the twelfth ended a gateway with a heap of 512 MiB.

**Cause.** A shard with fewer than 16 entries never split, however large. A shard passes through the heap whole when it is repacked or loaded, and a split took two more copies.

**Fix.** A shard splits until it holds at most 4 MiB beside its largest entry, and its parts share one image. Nothing that is stored or compared depends on the layout, and 0.3 reads any layout.

**Test.** `LargeNamesTest`. Without the fix one shard held all fourteen names.

**Cost.** A zone with many large names has a deeper list of shards, of up to 1 MiB.

**A way not taken.** Repacking outside the heap would have left the copy that a start makes. Names with one hash still stay together ([K60](k60-colliding-names-share-a-shard.md)).

**An independent check reports:** "I added and deleted names of 1 to 5 MB (46 steps) on three gateways of mixed versions with a 0.3.0 replica, had 0.3.0 open and fetch the new version's checkpoints, and 20 of 20 AXFR and lookup comparisons of names and record counts held (default heap; the 512 MiB script was not rerun)."
