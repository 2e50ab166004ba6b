# Subscribers through a move

**The problem.** A subscriber skipped serials when a zone [moved](bugs/move_skips_serials_at_subscriber.md), or [was listed again](bugs/called_off_move_skips_serials.md). There are two gaps: the transactions that it lacked when the zone left the list, and those made between the next listing and its next copy.

Only the chosen options were built. The others were judged from the code.

| for the first gap | verdict |
|---|---|
| The deed waits for every subscriber. | One blackout would stop the move. |
| The zone stays listed until all have it. | Its old island could not serve the new origin's zone until then, and nor could a subscriber at 0.5.0. |
| A zone that comes back keeps its number. | It fails once the list that dropped the zone is on its way, and the timeline relies on new numbers. |
| Each session sends the rest before the list. | Every hub would need the history apart from the zone, and all other zones would wait behind it. |
| The origin keeps a *tail*, and a subscriber that is behind asks it directly. | Chosen. Hubs only pass on a hint, and a subscriber that is current waits for nothing. |

| for the second gap | verdict |
|---|---|
| The subscriber keeps its replica, and resumes at the new origin by position. | It saves a copy. But every move would wait a round trip more, and an upstream at 0.5.0 would take the position for a fork. |
| The new origin seals a copy of its first version, and keeps the history after it. | Chosen. It is an ordinary copy to any receiver. |

The subscriber's history outlives its replica. Otherwise the tail would be applied while withheld and then deleted, and no secondary would see it. For that the papers carry the last sequence.

**What went wrong.** The first copy's row was not saved at a checkpoint. Only the cases with a restart showed that.

**Cost.**

- A subscriber that is behind misses the zone's names for one more round trip, and while the tail arrives.
- The log entry that drops the zone copies the scripts of the longest backlog, and holds up updates meanwhile.
- A tail crosses a hub's link once for each island that needs it.
- The new origin keeps one more copy, and all history since, until the last follower has it or is dismissed. An island at 0.5.0 never says that it needs neither.

**What is left.** In these cases a subscriber still takes a later copy. They come from reading.

- [Some rows of moves](bugs/two_moves_skip_serials.md).
- The new origin is itself a subscriber that is behind, or updates the zone before [an operator opens its suffix](bugs/more-moves-skip-serials.md).
- The new origin retires a key, or all its gateways restart between the zone's first update and the sealing of its first copy.
- Either origin is restored, or the subscriber or either origin runs 0.5.0.
