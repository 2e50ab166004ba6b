# An origin that went back in time made a replica delete a zone

Script: `rolled_back_origin_deletes_replica`. Found by the independent check of the operator's tools.

**How it showed.** Earth added a zone, saved three updates in it, and was put back to an earlier snapshot. Tharsis took Earth's next list, and deleted the only copy with no alarm.

**Cause.** The origin looked for a fork only in zones that it held, and the subscriber took any signed list with a later heartbeat.

**Fix.** In format 4 a position in a zone whose number the origin has never given out is a fork. A subscriber keeps a forked zone that leaves the list, until an operator adopts. The first version [refused the whole list](refused_list_keeps_hidden_zone.md). The list could overtake the news of the fork, so the upstream ends the session with that news, and sends the list only in one whose opening names the fork.

**Test.** `RollbackTest.aZoneThatItsOriginHasForgottenStaysUntilTheAdoption`, also with the number given to another zone, and with the news held up. Without the fix the zone was gone.

**Cost.** A fork takes one more round trip before the other zones go on. A zone that had forked stayed served even if its origin hid it, until [that was mended](hidden_forked_zone_stays_served.md).

**Not covered.** A partial replica was [mended later](rollback-drops-partial.md). So was [a number that the origin gave out again and then removed](zone-number-given-out-twice.md).

## What the independent checks tried

The independent check saw the fork reported and an adoption mend the feed. It found that a refused list also kept in service another zone that the origin had since hidden, and stopped the updates of zones that had not forked (`refused_list_keeps_hidden_zone`). It also showed an older fault: a rollback by one update could go unnoticed for days (`short_rollback_leaves_dead_history_fresh`).

The independent check read the change, and ran nothing for it.

**An independent check reports:** "rolled Earth back and added its zones again in both orders, and the forgotten zone's whole replica was kept, though also when hidden."
