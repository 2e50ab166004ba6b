# A suffix that returns after a restore shows the dead copy at an older serial

`undone_move_after_restore_shows_older_serial`. The independent check of the fixes to restores found it.

**State.** Open. The script is in `checks/known/`.

**How it showed.** Earth showed Luna's zone at 2027010701, was restored from before the move, and rightly withheld its own copy. When the suffix was given back, it served that copy at 100001001, with no alarm. It takes a serial at Luna that outran the leap.

**Cause.** `LapsedZones.release` shows the zone as it is. `ShortLeaps.tell` names only zones whose origin is the restored island, so nobody tells Luna's serial. Luna's list of zones has no serials.

**Why it is open.** No fix was tried. Two were weighed by reading.

- Keep the zone held back when its suffix returns, until `rewind`, or `zone remove` and `zone add`. That is sure, but every move that is called off after a restore would then wait for an operator. `EarlierLifeTest.aZoneThatMovedAwayBeforeTheRestoreMisses` requires that it does not.
- Let a neighbour also tell the serials of other origins' zones that the restored island may have shown. `ShortLeaps.pass` already moves a lapsed zone. But hidden zones must be left out, and the message must mark these serials: an island that has not heard of the move would otherwise note an ending for a zone that it never had. This is the one to try.
