# A zone that is added before its origin hears of the move is refused

Found by the independent check of the fixes to moves and loads. Version 0.3.0 has it too. The fix of `move_of_unheard_zone_refuses_tickets` left it open.

**Promise.** T8 and O4. Until the new origin lists a zone, "its names miss and their tickets stay pending" (docs/design/feeds.md).

**How it showed.** Only the link from Mars to Earth was cut. Mars took `lab.earth.`, and Earth added that zone 70 s later. The link returned, and Earth raised `zone-moved`.
Mars and a third island still refused the zone's names 45 s later. By reading, a link with a long delay has the same window with no fault.

**Harm.** Wrong refusals, and no tickets, until the new origin adds the zone.

**Cause.** `Successions.isUnheard` (Successions.java:253) ends the wait at a list that is as new as the move, though its origin had not heard of the move. The loss is dropped, and a later list that names the zone does not bring it back.

**Repeats.** In every run: three on main, one before the fix and one on 0.3.0. The control passes.

**Open**, with its script, `zone_added_before_its_origin_hears_of_the_move_is_refused`.

**An attempt.** The wait went on until the old origin's list was ten minutes newer than the move. The script passed, but that only narrows the window, so it was not kept. A sure fix needs the list to say which moves its origin has heard of.
