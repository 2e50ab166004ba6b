# Names preloaded in a whole zone fill the limit, and cannot be listed or dropped

Script: `preloaded_names_cannot_be_dropped`. Found by the independent check of the fixes to confirmations, tickets and preloads. [The fix that keeps such names](preload-of-whole-zone-keeps-nothing.md) caused it, and 0.3.0 passes.

**Promise.** docs/reference/misses.md: `names list` shows the names that are held, and `names drop` lets them go.

**How it shows.** With a limit of 100 names, 150 names of a whole zone are preloaded. `names list` is empty, `names drop` says "Names dropped: 0", and a new miss gets 429. The same holds after the origin has removed the zone (`--remove`).

**Harm.** Rows that the operator cannot see refuse every new miss, though the default limit of 30 million is far off. A drop is also silently ignored: 30,000 names that had been "dropped" were kept and requested at a later `unsubscribe`.

**Cause.** `Partials.keep` adds rows that count. `HeldNames.read`, which feeds both commands, skips the rows of a zone that is whole or gone.

**Fix.** From format 4, `HeldNames.read` also gives the rows of a zone that is whole or gone. A drop removes them at once, as their expiry does. A name whose zone is gone has the verdict `unknown`, and `--absent` does not choose it.

**Test.** `PreloadedNamesTest`.

**Cost.** The rows still count until they are dropped or unused. A drop that is ordered while a zone is between two origins now takes its names too, so the new origin is not asked for them.

**An independent check of the fix reports:** "Its script passes, also after the zone's removal. Names dropped while the zone was whole, just after an unsubscribe or in a move left the list, and after a kill all five names that were asked for had the origin's latest records, with no alarm."
