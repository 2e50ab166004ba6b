# A hub lost its fetched names when a zone turned partial

Script: `hub_loses_held_names_in_blackout`. Found by the independent record of mixed versions and hubs.

**How it showed.** An island behind a hub unsubscribed in a blackout. The names that the hub's own hosts had fetched or preloaded missed until the link came back.

**Cause.** The whole zone was replaced by an empty partial replica, and the names were only asked for again.

**Fix.** From format 4, `Replicas.shrink` takes the held names' verdicts from the whole zone, with its SOA, head and age. The replica is then in doubt: it takes no seal until the origin has compared that head, and then has its names sent afresh. A reply that the feed had overtaken is not taken for a fork. A zone that was withheld, or whose origin is of version 0.2, is still emptied.

**Test.** `WholeForOthersTest.itsNamesAreAnsweredThroughABlackoutAndThenFollowAgain`.

**Cost.** One command copies all of a zone's held names, and they cross the link twice. The zone's misses and changes wait for both crossings.

**Afterwards.** The fix caused `second_unsubscribe_raises_false_fork`, and left `moved_alias_misses_once_zone_is_partial`.

**Measured by that check, once each.** `unsubscribe` with 300,000 held names takes 3.0 s, where it took 0.04. A new miss behind 40,000 of them, at 200 kbit/s, takes 77 s, where it took 36.
