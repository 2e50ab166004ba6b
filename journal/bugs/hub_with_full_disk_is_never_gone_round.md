# A hub with a full disk was never gone round

Script: `hub_with_full_disk_is_never_gone_round`. Found by the check of links, feeds and misses.

**How it showed.** The hub took in no packets, but still sent the heartbeats of its own zone. Three days later the island behind it lacked Earth's update, beside a working link.

**Cause.** `Bypass` went by the time since anything was heard from the hub, and each heartbeat reset that. Reading showed a second cause: packets for Earth would have been routed through the same hub, and [stayed there](relay_with_full_disk_is_not_gone_round.md).

**Fix.** From format 4 each stream stores when its oldest unacknowledged fragment became the oldest. Only an acknowledgement moves that on, and `Bypass` goes by it.

**Tests.** `SilentHubTest.aHubThatSendsItsOwnFeedButTakesNothingInIsGoneRound`, in which the update never arrives without the fix. `UselessWayTest.fromFormat4OnlyAnAcknowledgementEndsTheWaitForOne` covers format 3 and the upgrade. The simulation's `Absence` fills a hub's disks. Without the fix, two of four seeds that drew this failed (158 and 184).

**Cost.** One more stored number for each stream that waits.

## What the independent checks tried

The independent check only read this change, and found no fault. It saw that the new stored time is set only in format 4.
