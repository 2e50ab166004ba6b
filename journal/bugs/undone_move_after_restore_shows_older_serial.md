# A suffix that returned after a restore showed the dead copy at an older serial

`undone_move_after_restore_shows_older_serial`. The independent check of the fixes to restores found it.

**How it showed.** Earth showed Luna's zone at 2027010701, was restored from before the move, and rightly withheld its own copy. When the suffix was given back, it served that copy at 100001001, with no alarm. It took a serial at Luna that outran the leap.

**Cause.** The suffix's return ended the hold, though it says nothing of the serials that were shown. `ShortLeaps.tell` names only zones whose origin is the restored island, so nobody tells Luna's.

**Fix.** The return no longer ends the hold, nor does a further restore. The operator ends it as in any move back, with `zone remove` and `zone add` of the other island's export, or with `rewind`. The alarm says so. As in a move, that removal is refused until the copy has been exported.

**Tests.** `EarlierLifeTest.itStillMissesWhenItsSuffixReturnsUntilItIsAddedAgain`, and `KeptUpdatesIT.aZoneThatIsHeldBackThoughItsSuffixHasReturnedIsGuardedToo`. `aZoneThatMovedAwayBeforeTheRestoreMisses` required that the return shows the zone, which was the bug. It now requires a miss, and then that `rewind` shows it. The simulation's operator in `Move` answers the alarm in the same way.

**Cost.** A move that is called off after a restore of the old island waits for an order, even if the other island never had the zone.

**An option that lost.** A neighbour could also tell the serials of other origins' zones. That needs a new message that leaves hidden zones out, fails beside 0.3, and would show dead records under a newer serial.

**What remains.** If the suffix has come back before the restored island hears of the move, it never holds the zone. That belongs to [`move-unheard-after-restore`](restored_old_origin_shows_older_serial.md), and `EarlierLifeTest.norIfItsSuffixReturnsBeforeThat` is expected to fail.

**An independent check of the fix reports:** "Its script passes. The zone stayed held back through a second restore and a restart of three gateways, and the alarm's remedy brought it back at a higher serial."
