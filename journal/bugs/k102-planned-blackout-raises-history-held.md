# A long planned blackout raises `history-held`

K102.

**How it shows.** A plan has no contact for 39 days. After 30 days of it, one waiting update raises the alarm, which advises dismissing the island.

**Cause.** `Inspector` raises it after 30 days of silence or at 1 GiB of backlog, and does not look at the plan.

**Fix.** When a backlog first passes either limit, the plan is asked for the next round trip. If that is over an hour away, the alarm waits until an hour after it. It then stays off while the island has been heard again and the backlog is no larger than it was.

**Test.** `AlarmsTest.aPlannedBlackoutRaisesNoAlarmAboutHistory`, which also sees the alarm once the blackout is over and Mars stays silent. It tries the silence, and not the gigabyte.

**Cost.** For an island that is really gone, the alarm comes one planned contact later, and again so after a restart.

## What the independent checks tried

The independent check kept a subscriber silent for 35 days with no planned blackout, and the alarm was still raised.
