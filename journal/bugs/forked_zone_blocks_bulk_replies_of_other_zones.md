# A forked zone held up the bulk replies of its origin's other zones

Script: `forked_zone_blocks_bulk_replies_of_other_zones`. Found by the record that was judged against every promise.

**How it showed.** One preloaded name of a forked zone kept all later preloads of a sound zone from coming, and a host's ticket for one of them stayed pending.

**Cause.** A late reply goes in only while its zones have no sections that await a seal. A forked zone's wait until an operator acts, and all of an origin's late replies shared one queue.

**Fix.** From format 4, the names of such a zone move to a queue of that zone's own, and the rest go in. That queue is emptied at the zone's next seal, before any further reply is taken. An apex's two verdicts stay together.
A seal's digest counts those names, so it is not checked while they wait in that zone, or in one above or below it.

**Way not taken.** Putting a late verdict straight into the zone that is shown needs no queue. But if the seal before it was refused, the verdict is of a later serial than its neighbours.

**Test.** `WaitingNamesTest.aForkedZoneHoldsUpOnlyItsOwnLateReplies`, in both formats, and across an upgrade and a restart. Without the fix the sound zone's name does not come.

**Cost.** A waiting verdict is stored twice in turn. After a long sweep, other replies wait while the verdicts that piled up behind it are applied.

## What the independent checks tried

The independent check ran the script again, and it passed. It read the new queues for effects in format 3, and saw none.
