# A taker that is upgraded in a move skips serials with no alarm

**Found by** the independent check of moves, with `checks/known/taker_upgraded_in_move_skips_unreported.py`.

**How it showed.** A taker at 0.7 acknowledges updates under a closed suffix, is upgraded, and opens it. A subscriber at 0.8 skips those serials with no alarm.

**Cause.** 0.7 noted neither where the followers start nor a break, and no break means that an order made the gap.

**Not mended. The plan:** at the switch, give an unknown break to each own zone that has moved here and has no listing.
