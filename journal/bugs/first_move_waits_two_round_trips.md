# The first move between two islands holds new zones back for two round trips

Script: `first_move_waits_two_round_trips`. Found by the independent check of [the fix to heirs](heir_that_never_heard_breaks_the_chain.md), which caused it. It is open.

**How it shows.** A suffix moves between two islands that have dealt only with a hub. A public zone that is not in the old island's list misses elsewhere for four light times, under `hiding-unheard`. With the formats known it is two. It breaks O4.

**Cause, by reading.** `Vetting.pursued` asks only once the old island's format is known, which takes a round trip of its own. The unasked answer used to arrive by then.

**Considered, and not built.** [An unasked answer cannot be dated](move_over_one_way_link_waits_for_good.md). Asking before the format is known would send a message of format 4 to an island that may run 0.3. Learning every island's format ahead of any move would add traffic between all pairs.
