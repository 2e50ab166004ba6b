# A split loses held names after the origin's clocks were set back (seed 7400014)

The simulation found it, as `PIN_STAYS: earth-1 has lost n0.com.out.void-tharsis.` It is still open. The names miss until they have been fetched again, so through any blackout that begins then.

**Cause.** Replies and zone lists overtake each other, and `Feeds.isUnlistedAfter` orders them by the origin's clock. Tharsis made a list while its time was ahead, went back, and added a resolver below another. One reply dropped the six names from the outer zone and gave them in the inner one, and came ahead of the next list. The old list lacked the inner zone and had the later time. So `ReplyReader` took the zone for hidden or removed since, discarded its verdicts, and applied the drops. 4e555b16f has the same rule, and fails the test below too.

**Weighed, and not built.**

- Dating a reply no earlier than the last list. That time also says how fresh the reply is.
- Keeping the verdicts whenever the order is in doubt. A zone that was hidden would be shown again.
- Appending the number of the origin's last list to each reply, and ordering by that. This is the right mend. But hubs must pass the number on, and `Remnants.toldOf`, `toldGone` and `Feeds.mayPrecedeDeed` compare the same times.

**Test.** `OvertakenListTest.soItDoesAfterTheOriginsClockWasSetBack` is expected to fail. `aHeldNameStays` is the same with a right clock, and passes.
