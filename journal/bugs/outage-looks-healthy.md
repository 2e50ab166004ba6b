# An outage looked healthy at its start, in its middle and in its drain

It has no script and no id. Found by the independent check of 0.5.0's dashboard, on the demo.

**How it showed.** After a cut and a skip of three days, the page said "healthy" and "Open" beside stale zones for up to 30 s, and "healthy" again later. When the link was back, the alarm cleared while the zone was stale, and `unacknowledged` stayed.

**Cause.** There were four.

- A heartbeat must be overdue by a light time, two margins and five looks before it raises an alarm. We measured 15 s on the demo.
- When one alarm of an outage gave way to another, or the lead moved, the first cleared at once and the second waited for its five looks. This is from reading: our two runs had no such gap.
- Any message ended `island-silent`, however old.
- `unacknowledged` went on counting the round trips that the outage had taken. It outlasted the cut by 78 minutes of mission time.

**Fix.** The headline counts stale zones, and the tile says "Waiting" for an origin whose zones are stale and whose heartbeat is overdue.
`Absences` remembers who was just shown as out of reach. Their next alarm is raised at once, and `feed-behind` follows until their zones are current. A stream gets its three round trips again when its island is heard after an outage, but only once before it makes progress.

An alarm for every stale zone would have been simpler. H4 rules it out, since a planned blackout makes zones stale.

**Tests.** `AbsencesTest`; `TransportTest.thatAlarmEndsWithAnOutageAndComesBackForGoodIfNothingIsAcknowledged`; `DashboardScriptsIT.aStaleZoneWithNoAlarmYetIsNeitherHealthyNorOpen`.
`DashboardIT.thePageShowsTroubleFromTheFirstStaleZoneOfACutUntilItsDrainHasEnded` samples every change of the page.

**Cost.** `status` exits with 5 until the drain after an unplanned outage has ended. A former leader keeps its links' alarms for 3 s.

## What an independent check then tried

An independent check cut off three gateways for three days of mission time, killed the leader, and drained 10,000 updates. The page did not say healthy beside the stale zone, and from the first alarm to the drain's end there was always one. With a staleness bound below the light time, `feed-behind` did not clear: `feed_behind_never_clears_for_short_bound`.
