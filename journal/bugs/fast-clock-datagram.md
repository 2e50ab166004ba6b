# A fast clock's late datagram undid a later change (L2)

**Partly open.** Found while [leases](../delayed-changes.md#leases-in-the-log) were designed, and listed as a known issue.

**How it shows.** A host's clock is 6 s fast, and its update is delayed by 6 s. It looks new, and undoes a change that was made meanwhile.

**Cause.** The time of signing is the only date that a datagram has.

**Fix.** A time of signing that has yet to come proves a lead, and no delay can feign one. `ClockLeads` keeps each address's greatest lead until [two updates speak against it](clock_set_right_is_refused_for_an_hour.md), and its updates are dated by that. Learning a clock's *lag* stays unsafe, since a delayed burst would teach it.

**Cost.** The first update after a fast clock is set right counts as a slow one. So does that of a right clock which shares its address.

**What is left.** The first update from such a host since a gateway started. At first a lead was kept for only an hour. It has the bytes and the timing of a right clock's new update, so no rule can refuse one and take the other. Sending every doubtful datagram to TCP was built earlier, and failed DHCP servers.

Taking a first update that shows a lead for 30 s old was weighed. It misses every delay that is as long as the lead, and refuses each fast clock for 30 s after a `zone load`.

**Test.** `ResentUpdateTest.aFastClockThatHasShownItsLeadIsDatedByThat`. `thoughItsClockIsFast` is still expected to fail.
