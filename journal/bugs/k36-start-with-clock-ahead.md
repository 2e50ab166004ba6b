# A gateway that started with its clock ahead marked fresh answers stale

K36, from the project's own records.

**How it showed.** One gateway of three restarted with its clock three days ahead. Its first answer from a current replica was marked stale.

**Cause.** It believed its own clock for its first 5 s, as the whole island may have been down for that long.

**Fix.** While its clock is ahead of the island's time it does not know which is right, so it does not join the read fence (`Timekeeper.whenSure`). The doubt ends when a majority's reports move the island's time up, or after those 5 s.
Going by the island's time at once would have shown old answers as fresh after a power cut.

**Test.** `ClockTest.aGatewayThatStartsWithItsClockAheadMarksNoFreshAnswerStale`. Without the fix the answer is stale.

**Cost.** Such a gateway answers 5 s later, unless [its peers outvote it](fast-clock-delays-start.md). After an outage of over 30 s, an island answers only once a majority's reports are in its log.

**What has no fix.** If most of an island's clocks step forward, it follows them. The same readings come from an island that was suspended for that long.

## What the independent checks tried

The independent check saw that the wait did not hold up sound islands after a power cut of three days, half upgraded or in format 4. It did not start a gateway with a fast clock.
