# A gateway that starts with its clock ahead refuses for 5 s

Found by the simulation, seed 600569 at commit 00babdba. It is open.

**How it shows.** A gateway restarts with its clock ahead, and joins the log. It then refuses local lookups for 5 s, and counts in no peer's fence round. The simulation allows 2 s. The full disk of a third node in that seed is not the cause.

**Cause.** This is the cost of [the fix of K36](k36-start-with-clock-ahead.md). The gateway cannot tell a wrong clock from an outage of the whole island. Its doubt ends early only if a majority confirm its clock. Peers that contradict it say nothing, as they report only when their clocks move.

**Test.** `KnownBugsTest.aGatewayThatStartsWithItsClockAheadAnswersAsSoonAsItHasJoined`, in `simulation`. The check is unchanged, so other seeds can fail in this way.

**To try.** Have a peer that is past its own start report when it applies a reading that is far ahead, and end the doubt on that report. It has not been tried. It would not help just after a power cut with one clock on each side, as in the seed, where only the third member could decide.
