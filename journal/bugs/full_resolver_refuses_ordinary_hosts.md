# A full resolver refused ordinary hosts

Script: `full_resolver_refuses_ordinary_hosts`. Found by the independent check of 4e555b16f.

**How it showed.** A hundred hosts filled a resolver with ten names each. All their later tickets were refused.

**Cause.** A name came in only if another had a greater weight. A weight was its host's count of tickets, which only grows.

**Fix.** See [the ranks](../ranks-at-a-resolver.md).

**Cost.** Ordinary names push each other out. A use rewrites the name's place in the index, at most every ten minutes.

**Test.** `FullResolverTest`: `aNewNamePushesOutTheOldestHoweverMuchItsHostHasAsked`, `aNameInUseOutlastsLaterOnes` and `aFloodTakesOnlyItsSmallShare`.
