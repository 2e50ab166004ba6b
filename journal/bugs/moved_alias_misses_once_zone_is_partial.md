# An alias that moved while its zone was whole misses once the zone is partial

Open. Script: `checks/known/moved_alias_misses_once_zone_is_partial.py`. Found by the independent check of the hubs' fixes.

**How it shows.** A held alias is pointed elsewhere while its zone is whole. The zone turns partial in a blackout, and the alias misses until the link is back. No answer is wrong. Before the fix of `hub_loses_held_names_in_blackout`, every name missed.

**Cause.** `Replicas.shrink` keeps only the names that are listed as held, and the new target was never listed.

**Why it is open.** It was found too late for a fix to be checked, and none was tried. `shrink` could follow each kept CNAME or DNAME within the zone, as `ReplyWriter.tell` does, and keep and list the targets.
