# A move from an island that can only send holds new zones back until `publish`

Script: `move_over_one_way_link_waits_for_good`. Found by the independent check of [the fix to heirs](heir_that_never_heard_breaks_the_chain.md), which caused it. It is open.

**How it shows.** A suffix leaves an island that is heard but cannot be reached. A public zone that is not in that island's list misses elsewhere, under `hiding-unheard`, and still did after three hours. `publish` frees it. It breaks O4.

**Cause, by reading.** Only an answer to a question ends the wait, and the question never arrives.

**Considered, and not built.** An answer could state the version of the directory on which it rests, so that an unasked one could count. But the directory has a version for each party and none for the whole. A suffix can change hands by a statement on the old island, on the new one or on a third, so the version of neither island's entry dates a move. An answer that wrongly passes for a fresh one publishes a hidden zone.
A version for every party in each answer might do. It would have to be tried with orders that are given by `--local`, and with parties that have been removed.
