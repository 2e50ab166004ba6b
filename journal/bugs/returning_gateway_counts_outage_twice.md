# A gateway that is heard a day after the others came back doubles their outage

Script: `returning_gateway_counts_outage_twice`. Found by the independent check of the record.

**How it shows.** Two of three gateways are down for days while the third runs. They return, and hear from the third over a day later. The island's time jumps ahead by the outage, so fresh replicas are stale and all raise `wrong-clock`. Version 0.3.0 has it too.

**Cause.** The two reported the outage as an offset, which became the floor after a day. The third reported the same days as elapsed time. The offset gave them back, but the floor did not.

**Fix.** From format 4, the floor falls with the offset that a leap takes back (`AgreedTime.after`). That is at most the leap, so the island's time does not go back.

**Test.** `IslandClockTest.aLeapTakesBackAnOffsetThatHasStoodForADay`.

**Cost.** None is known.

**An independent check of the fix reports:** "The script passes. The time also stayed right through a further power cut of two days."
