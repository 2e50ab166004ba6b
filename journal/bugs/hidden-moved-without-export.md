# A hidden zone that moved without an export was published

`hidden-moved-without-export`. It was left over from [the fix that marks exports](moved_hidden_zone_is_published.md).

**How it showed.** Earth hid a zone, its suffix went to Luna, and Luna added it from a file of its own. Mars could read it.

**Cause.** Only the export carried the order.

**Fix.** `HiddenMoves`. When it loses a suffix, an island of format 4 names its hidden zones there to the new origin. That hides them, if they came to it from the sender and its own operator has not published them since. So no island can hide another's zones, which was why a message had been rejected before. Either island may hear of the move first.

**Tests.** In `HidingTest`, `aHiddenZoneStaysHiddenWhenItsNewIslandAddsItFromAFileOfItsOwn` and `aZoneStaysHiddenWhicheverIslandHearsOfItsMoveFirst` fail without the fix. Two more cover a stranger's message, and a new origin of format 3.

**Cost.** A new message. The new origin learns the names of the hidden zones under its suffix, and each takes one of its 1,000 patterns.

A zone that was added before the old origin had been heard was [mended later](hidden-moved-unheard.md).

## What the independent checks tried

The independent check moved a hidden zone without an export, and it stayed hidden. If the old island removed it before the suffix moved, it was published (`hidden_zone_removed_before_move_is_published`). A move to a half-upgraded island raised no unexpected alarm.

**An independent check reports:** "in those runs the zone added without an export was hidden once Earth was heard, and its tickets were refused."
