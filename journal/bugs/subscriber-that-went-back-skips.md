# A subscriber that went back took a copy with no order

Found by reading. A subscriber's disks went back to before the history that its origin kept. It took a full copy, and nothing told of the serials that it had skipped. The same default lay behind every skip in a move.

**Fix.** [The guard against skips](../guard-against-skips.md), which also gives the cost.

**Test.** `SkipGuardTest`.
