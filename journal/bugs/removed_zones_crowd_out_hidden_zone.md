# Removed zones crowded out a live hidden zone after a move

Script: `removed_zones_crowd_out_hidden_zone`. Found by the independent check of the serial and storage fixes.

**How it showed.** Earth hid `*.lab.earth.`, where 1,000 zones had come and gone. The suffix moved to Luna, which added the one live zone from its own file and published it. Luna's `hide` was refused, as the dead zones held all its patterns.

**Cause.** The old origin named live and removed zones in one sorted set. The new one kept the first 1,000 in silence, and took the old one's word that all had been told.

**Fix.** The old origin names its live zones and those that a pattern names first, and then at most 990 removed ones. If it leaves a name out, it does not say that all has been told of that suffix. A new origin with no pattern to spare does not take that word either.
Either way a zone that is added under the suffix is held back, with the alarm `hiding-unheard`, until `publish` or `hide`. It acts from format 4.

**Test.** `CrowdedMoveTest`.

**Cost.** After such a move every zone that is added under the suffix needs an order, unless the old origin's list has it. The new origin goes on asking once an hour, and is sent the names again.

**Not taken.** Handing over the wildcard would also hide zones that the new origin already published below that suffix.

**A first form** named only 100 removed zones. Its check showed that the rest leaked through the new origin's resolver, and once the old island was removed (`removed_hidden_zones_leak_by_heirs_resolver`, `removed_hidden_zones_leak_when_old_island_leaves`). [A later fix](removed_zones_fill_heirs_patterns.md) removed the limit, and the wait past it.

**An independent check reports:** "I moved a suffix with 90, 120 and 1,000 removed hidden zones, with skipped hours, a restart and 0.3.0 on either side; the first case is fixed, but zones after the hundredth now leak through the heir's resolver, after `party remove`, or on a second move."
