# A split loses held names after the origin's clocks were set back (seed 7400014)

The simulation found it, as `PIN_STAYS: earth-1 has lost n0.com.out.void-tharsis.` The names missed until they had been fetched again, so through any blackout that begins then.

**Cause.** Replies and zone lists overtake each other, and `Feeds.isUnlistedAfter` orders them by the origin's clock. Tharsis made a list while its time was ahead, went back, and added a resolver below another. One reply dropped the six names from the outer zone and gave them in the inner one, and came ahead of the next list. The old list lacked the inner zone and had the later time. So `ReplyReader` took the zone for hidden or removed since, discarded its verdicts, and applied the drops. 4e555b16f has the same rule, and fails the test below too.

**Fix.** A reply that has verdicts ends with the number of the origin's last list that its writer had. If the reader's list is no later, the reply counts as no older than that list. `Reply.placedAmong` does that once, for all who compare the two times. A hub gives the number of its own last list from that origin.

| option that lost | why |
|---|---|
| Date a reply no earlier than the last list. | That time also says how fresh the reply is. |
| Keep the verdicts whenever the order is in doubt. | A zone that was hidden would be shown again. |
| Order by the numbers alone. | They go back with an origin's disks, and its replies would then all pass for old. |

**Cost.** One to three bytes in such a reply. A reply from 0.7 is still placed by its time.

**Test.** `OvertakenListTest.soItDoesAfterTheOriginsClockWasSetBack`, which was expected to fail.
