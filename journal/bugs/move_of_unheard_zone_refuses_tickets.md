# A move of a zone that an island has not heard of ended its tickets

Script: `move_of_unheard_zone_refuses_tickets`. Found by the independent check of the record of clients' requests. Version 0.3.0 has it too.
It is a case that the fixes of `moving_zone_is_refused_elsewhere` and `pending_ticket_refused_in_a_move` left open.

**Promise.** T8 and O4: a ticket is still answered when its zone moves, and `refused` only if the origin has no zone for it. Until the new origin lists a zone, "its names miss and their tickets stay pending", and "the suffix itself is awaited too" (docs/design/feeds.md).

**How it showed.** Earth added `lab.earth.` while its link was cut. Mars, the authority, then took that suffix. From then on Mars refused `www.lab.earth.` as being in no island's zone.
A pending ticket for it was answered `refused`, and one for an alias to it was answered `ok` with no address. Earth had the zone all that time.
If Earth is the authority, the same happens for a second or two when the link returns or the gateway restarts, as the new suffix arrives before the zone list. Random records showed that too.

**Harm.** Wrong answers, until the old origin's list is heard. Tickets end with them, and do not enter the inbox again when the zone comes.

**Cause.** `Successions.loss` awaited all under a suffix only if the old origin's list was never heard (`heardAt < 0`), though `isUnheard` knows that the list is from before the move.
`suffixesMoved` awaits the suffix itself only if it was a suffix before. So an old list that lacks the zone counted as proof that there is none.

**Repeats.** In two of the three random records of main that had moves. By the script, in every run on main and on 0.3.0. The control passes.

**Fix.** From format 4, a suffix at which its new owner has no zone is awaited until the old origin's list is as new as the move.

**Test.** `MovingZoneTest.aZoneThatItsOldOriginAddedInABlackoutIsNotRefused`, for a new suffix and for one that changes hands. Both fail without the fix. `aNewSuffixWithoutAZoneIsRefusedOnceItsOldIslandIsHeard` shows that the wait ends.

**Cost.** A name under such a suffix that is in no zone misses, and is not refused, until the old island is heard or removed, or the new one adds a zone at the suffix. After an hour the new owner raises `zone-awaited`.

**What is open: `unheard-zone-under-a-zone`.** If the new owner has a zone above the unheard one, that zone denies its names until the old origin is heard. For a suffix that is taken back, this begins after ten minutes.
The island cannot tell that from a suffix with no zone, and waiting there blanks the new owner's own zone for as long as the old island is cut off, which [was a bug too](unused_suffix_taken_back_blanks_own_names.md).
`MovingZoneTest.aZoneThatItsOldOriginAddedInABlackoutIsNotDeniedByTheZoneAbove` shows it.

**A way not taken.** Awaiting every new suffix for ten minutes is simpler, but most blackouts are longer.

**An independent check of the fix reports:** "The script passes, and no ticket was lost or left waiting after a join under a cut-off root, a second move, a move back, an old origin on 0.3 or the kill of each of three gateways; after a restore in the wait none was wrongly refused. Names are still refused if the old origin adds the zone after a heartbeat but before it hears of the move, or if the new owner takes the root too."
