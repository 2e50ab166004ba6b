# A wiped relay gets a large plan slowly

Script: `wiped_relay_gets_large_plan_slowly`. Found by the independent check of the links' fixes. **Open.**

**How it shows.** Under a plan of 8,000 contacts, a relay that returns empty after 30 s passes nothing for 123 s. The time grows with the plan. Version 0.3.0 never recovers.

**Cause.** [Reminders to a silent neighbour](reminder_is_resent_to_dead_neighbour.md) go at one packet a second. Before that fix it took 11 s, but a dead neighbour's link was kept full for good, so the fix stays.

**To try.** A relay without a plan cannot answer, so it looks dead. Backing off would help only one that returns soon. It could answer the first packet that it can verify.
