# A restored origin never hears a witness that is behind a hub

Found by the simulation, seeds 602563 and 603029 at commit 00babdba. It is open.

**How it shows.** A restored island sends none of its zones, and keeps the alarm `hiding-unknown`, though every link works. `interisland dismiss` ends that.

**Cause.** The island waits until one of the backup's subscribers opens a session with it, or any island that knew its earlier epoch. The subscribers now follow it through a hub, and open their sessions there. The hub has never had its feed, or has lost it in a restore of its own, so its opening proves nothing.

**Test.** `KnownBugsTest.aRestoredOriginHearsAWitnessThatIsBehindANewHub`, in `simulation`.

**To try.** Have the origin ask each witness for its note, whatever way the feed takes. That needs a new message, and an answer that a replay cannot forge. It has not been tried.
