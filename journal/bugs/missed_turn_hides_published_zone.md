# A published zone is hidden again if a later island missed its turn

Script: `missed_turn_hides_published_zone`. Found by the independent check of [the fix to heirs](heir_that_never_heard_breaks_the_chain.md), which caused it. It is open.

**How it shows.** Earth hides a zone, and its heir Luna publishes it. The suffix goes to Titan, which is cut off, and on to Io, which hears every move. Io adds Luna's export and hides it on Earth's old order. `zone add` says so, but no alarm does. `publish` at Io undoes it. It breaks O4.

**Cause, by reading.** Titan never saw the suffix as its own, so `Trails` never cleared Earth. Titan's answer names Earth, though Luna had heard Earth and overruled it.

**Considered, and not built.** Titan could name only the last island that it saw lose the suffix, and leave the rest to that one. But that island may have missed its turn too, or have left, and then nobody names the one that hid a zone. That would trade a zone that is wrongly hidden for one that leaks.
A sure fix needs the order of the turns, so that a later island's `publish` can overrule an earlier `hide`. A trail is a set, and the directory keeps only the latest statement on each party.
