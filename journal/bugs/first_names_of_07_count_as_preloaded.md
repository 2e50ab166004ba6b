# A host's first name from 0.7 counted as preloaded

Script: `first_names_of_07_count_as_preloaded`. Found by the independent check of held names. 4e555b16f refused names here too.

**Cause.** Version 0.7 gives each host's first ticket the weight 0, which had come to mean a preload. Such names never gave way at a full resolver. With as many hosts as `--max-names`, every new name was refused.

**Fix.** In a request from 0.7, the level tells a host from an order. Stored rows have no level, so a preload now has a weight of its own, and 0 means that the name may be either. One that no host has used is a preload. The others give way last, the longest unused first, and only until other names have a sixteenth of the limit.

Demoting each such name at its next use was the plan. It would have cost every preloaded name that is in use its protection.

**Cost.** If such rows fill over fifteen sixteenths of a resolver, some that were preloaded at 0.7 can be pushed out. Preloading them again protects them.

**Tests.** `FullResolverTest.firstNamesOfTheLastReleaseGiveWayOnlyToLeaveOthersASmallShare` and `anIslandOfTheLastReleaseOrdersOnlyWhatItPreloads`.
