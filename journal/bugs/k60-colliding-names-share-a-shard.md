# Names with one hash share a shard that cannot split

**Open.** K60.

**How it shows.** 40,000 such names make one shard of 1.4 MB. Shards otherwise split at 192 KiB, and each is repacked in one step.

**Cause.** Shards split by the bits of `Name.hash`, which anyone can make equal.

**Test.** `zone.KnownBugsTest.namesWithOneHashAreSplitAmongShardsLikeAnyOthers`.
