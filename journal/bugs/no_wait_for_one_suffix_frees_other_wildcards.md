# `--no-wait` for one suffix freed another's wildcard

Script: `no_wait_for_one_suffix_frees_other_wildcards`. It has no id. Found by the independent check of the second mends for restores.

**How it showed.** After `resume depot. --no-wait` and a plain `resume hq.`, the wildcard of `hq.` answered for a forgotten site.

**Cause.** [A mend](no_wait_leaves_wildcards_missing.md) took the operator's word for the whole island.

**Fix.** It holds only for the suffixes that such an order resumed.

**Test.** `UnknownSitesTest.butOnlyUnderTheSuffixThatTheWordWasFor`.

**Cost.** None.
