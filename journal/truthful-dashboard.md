# A dashboard that does not look better than things are

A review in a browser found four faults. Two were in the status itself.

## Which heartbeat ends an outage

After a cut of three days, the island called itself healthy with 886 of 20,000 edits in. A heartbeat had been written among the edits. Once the zone had reached it, nothing announced was missing, and the zone was within its bound.

| option | verdict |
|---|---|
| Wait for a heartbeat that was made after the origin was heard again | The alarm would outlast every cut by a light time, and by a day behind a relay. |
| Stay behind while the zone is ahead of its heartbeat, or pieces arrive | A large message on a slow link shows no progress for minutes, which is just the reported case. |
| Stay behind if the plan would have brought the next heartbeat before the origin was heard again | Chosen. It knows light times, relays, caps and a hub's turns, by the code that judges silence. |

These were weighed by reading. A heartbeat from the last minute of a cut still ends the alarm, since it may be the newest that there is.

## A quiet site

A site counted as behind only if it lacked a change. One that lacks only heartbeats serves stale zones all the same. It is now behind from its last message plus the shortest bound of its zones, while it is silent or has no contact.
An idle site on an open link is left out, since it may say nothing for longer than a short bound. Before that time the page shows a silent site as unknown.

## The page

Backlog showed the age of the origin's last heartbeat by the origin's clock, and Zones the age that the island believes. Backlog now shows the oldest of that origin's zones, from the same figures. Names wrap anywhere, so no table scrolls sideways.

Tests: `AbsencesTest`, `FleetOperatorTest`, and two cases of `DashboardIT`. They were not run against the old code.
