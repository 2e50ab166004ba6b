# One fast clock of three ended pending tickets as refused

Script: `one_fast_clock_at_start_refuses_tickets`. Found by the independent check of the record. Version 0.3.0 has it too.

**How it showed.** An island restarted while its resolver was down, and the gateway that led had a clock three days fast. A ticket was answered `refused`, though the island's time never moved.

**Cause.** For 5 s after it joins, a gateway believes a clock that is ahead. [Only the read fence](k36-start-with-clock-ahead.md) waited for that doubt to end. The leader's work did not, and [gave the name up](clock_step_refuses_pending_ticket.md). It also confirmed zones at the false time.

**Fix.** A leader whose clock is in doubt does no timed work (`Replica.leads`), and starts to check primaries only once it is sure.

**Test.** `ClockAtWayOutTest.aLeaderWhoseClockIsInDoubtConfirmsNothing`. Without the fix the zone is confirmed three days ahead.

**Cost.** With such a leader, heartbeats, lookups at resolvers and checks of primaries start 5 s later. After a true outage they wait for a majority's reports, as answers do.

**Not done.** What such a gateway proposes for a client or a link in those 5 s still bears its own time. Holding that back would leave clients without a refusal while there is no majority, and the island's last time would be too early after a true outage. No wrong answer from it is known.

**An independent check of the fix reports:** "The script passes. A half-upgraded island whose new leader was three days fast kept its time, answered its ticket and took updates."
