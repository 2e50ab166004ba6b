# A fast clock's late datagram undid a later change (L2)

**Partly open.** Found while [leases](../delayed-changes.md#leases-in-the-log) were designed, and listed as a known issue.

**How it shows.** A host's clock is 6 s fast, and its update is delayed by 6 s. It looks new, and undoes a change that was made meanwhile.

**Cause.** The time of signing is the only date that a datagram has.

**Fix.** A time of signing that has yet to come proves a lead, and no delay can feign one. `ClockLeads` keeps each address's greatest lead for an hour after it was last shown, and its updates are dated by that. Learning a clock's *lag* stays unsafe, since a delayed burst would teach it.

**Cost.** For an hour after a fast clock is set right, it counts as a slow one. So does a right clock that shares its address.

**What is left.** The first update of an hour from such a host to a gateway. It has the bytes and the timing of a right clock's new update, so no rule can refuse one and take the other. Sending every doubtful datagram to TCP was built earlier, and failed DHCP servers.

**Test.** `ResentUpdateTest.aFastClockThatHasShownItsLeadIsDatedByThat`. `thoughItsClockIsFast` is still expected to fail.
