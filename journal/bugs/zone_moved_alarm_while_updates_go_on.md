# A zone that had moved still took updates in a half-upgraded island

Script: `zone_moved_alarm_while_updates_go_on`. Found by the check of the operator's tools.

**How it showed.** An island still had a gateway of 0.2. The alarm `zone-moved` came, the operator exported the zone, and later updates were acknowledged and then lost with the move.

**Cause.** The log refuses such updates only from format 3, and the alarm is raised in any format.

**Fix.** Before format 3 a gateway refuses the update itself, by the same rule, and does not propose it. A gateway of 0.2 still takes them, so there the alarm says that updates go on.

**Test.** `UpdaterTest.aZoneThatHasMovedTakesNoUpdateInAnyFormat`, which failed without the check. `MoveTest` needs an origin in format 2 that goes on updating,
and now proposes those updates itself, as a gateway of 0.2 does.

**Cost.** None.

**A variant that the first fix missed.** `large_transaction_outlasts_move`: below format 3, a large transaction was checked only before its first piece. It is now checked before each (`UpdaterTest.norALargeOneThatWasUnderWayInFormat2`). An update that is already queued or proposed when the move applies can still be taken in those formats.

## What the independent checks tried

In an island with a gateway of 0.2, the independent check tried RFC 2136, a large transaction and `zone load --force` at both upgraded gateways after the alarm, and all were refused. A large transaction that was already under way was acknowledged after the export, and lost with the move (`large_transaction_outlasts_move`).

The independent check repeated the large transaction in an island with a gateway of 0.2. It was refused with 403, and the move then finished. It tried no further variant.
