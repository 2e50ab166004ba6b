# `rolled-back` outlives the restore that it asks for

Found by the simulation, seed 9201624 at commit 5e0bff50. **Fixed.** It is a false alarm.

**How it showed.** All of an island's disks went back. Its clocks were 18 hours ahead when a neighbour's acknowledgement showed that. The clocks were set right, the island was restored, and the alarm stayed.

**Cause.** `StreamState.startOver` numbers the new streams by the mission time, in `startedOverAt`. `StreamAlarms.check` raises the alarm while that number is above the island's epoch.
A restore takes its epoch from the right clock, so it does not pass the number. The number cannot just be cleared, since the neighbour drops frames of an earlier one.

**Fix.** The streams note that the island has been restored since. The restore also raises the number by as much as it raises the epoch, or the neighbour would not see a later life.

**Test.** `StreamAlarmsTest.aRestoreEndsTheAlarmOfARollbackThatWasFoundWithTheClocksAhead`.

**The other seeds of that campaign.** Of 2,400 fresh seeds (400 from 9100000, and 2,000 from 9200000), two more failed. Seed 9200269 is [the start with a clock ahead](fast-clock-delays-start.md).
In seed 9200955, `resolver-failing` never cleared, since a reply that repeats an override had ceased to count as any sign of life. That is mended, and tested in `OutsideTest`.
