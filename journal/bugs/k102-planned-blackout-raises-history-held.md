# A long planned blackout raises `history-held`

**Open.** K102.

**How it shows.** A plan has no contact for 39 days. After 30 days of it, one waiting update raises the alarm, which advises dismissing the island.

**Cause.** `Inspector` raises it after 30 days of silence or at 1 GiB of backlog, and does not look at the plan.

**Test.** `simulation.KnownBugsTest.aPlannedBlackoutRaisesNoAlarmAboutHistory`. It tries the silence, and not the gigabyte.
