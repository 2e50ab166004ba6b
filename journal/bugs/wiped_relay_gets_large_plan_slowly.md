# A wiped relay got a large plan slowly

Script: `wiped_relay_gets_large_plan_slowly`. Found by the independent check of the links' fixes.

**How it showed.** Under a plan of 8,000 contacts, a relay that returned empty after 30 s passed nothing for 123 s. The time grew with the plan. Version 0.3.0 never recovers.

**Cause.** [Reminders to a silent neighbour](reminder_is_resent_to_dead_neighbour.md) go at one packet a second. A relay whose plan has run out has no contact in which to answer, so it looked dead until it had the whole log.

**Fix.** While a reminder waits for a silent neighbour on a short hop, and the sender's plan has the contact back open, its probes are invitations. A party answers one even if its own plan has no contact. The silence ends, and the reminder follows at the link's rate.
The sender's plan vouches for the answer, so nothing is sent outside a contact. An invitation is a probe with one more byte, which earlier versions ignore.

A party that answers and still never reports, as under a local order with no contacts, would be sent the log in every silence. So after one answer there is no further invitation until a report has come.

**Tests.** `LostStateTest.aWipedRelayWhosePlanHasRunOutGetsALargeOneAtTheLinksRate` fails without the fix. `aNeighbourThatWillNotTakeThePlanIsNotSentItOverAndOver` guards the second rule. In the script, the update arrives 2 s after the relay's start.

**Cost.** A party that will not take the plan passes for alive for a few seconds, once, and is sent the log once more.
A relay of an earlier version, one behind an agent, and one that is wiped again before it has reported, still get a packet a second.
`LostStateTest.aRelayThatIsWipedAgainBeforeItHasReportedGetsThePlanAtTheLinksRate` shows the last of these, where the update takes over five minutes. It is expected to fail, as `relay-wiped-before-its-report`.
So are `soDoesOneThatAnswersNoInvitation` (`wiped-relay-of-0.3`, 310 s) and `soDoesOneThatAllReachThroughAgents` (`wiped-relay-behind-an-agent`, 327 s). In the first, a relay that is deaf to invitations stands in for the earlier version. In the second, both neighbours reach the relay through agents.

**A second cause.** The test later took 35 s or 52 s, by the moment at which it began. The reminder takes 18 s to send, and a packet falls overdue after 15 s. The relay could report nothing until it had all, so the first packets went again ahead of the last, until the next silence.
The reminder's packets now take turns (`HopSender.nextReminder`), and eight moments give 19 s or 36 s. In the longer case, the update waits while the relay offers its new log to Tharsis.

**Not taken.** Backing off from the full rate would help only a relay that returns soon. Answering any packet unasked could send while the contact back is closed.

**An independent check of the fix reports:** "The original script passed in 4 s, as did three other wiped-relay scripts. A 0.3 relay recovered after 120 s, and its log's warnings showed no bad bundles."
