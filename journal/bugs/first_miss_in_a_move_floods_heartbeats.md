# A first miss in a moving zone made its old origin send four heartbeats a second

Script: `first_miss_in_a_move_floods_heartbeats`. Found by the independent check of the fixes to rollbacks and moved zones.

**How it showed.** An island missed a name of a moving zone before it had heard of the move. The old origin then sent it 8.5 bundles a second, about 89 MB a day, until `zone remove`. No answer was wrong.

**Cause.** [The fix for restored partial replicas](restored_replica_shows_old_origins_copy.md) leaves such a zone unsealed, so its staleness bound reads 0. `ReplyPace` took a quarter of that as the pause between heartbeats.

**Fix.** A zone that was never sealed does not set the pause.

**Test.** `MoveTest.itsOldOriginSendsItNoMoreHeartbeatsThanUsual`, which fails without the fix.

**Cost.** If the move is called off, the zone is sealed at the next ordinary heartbeat, up to a minute later.

**An independent check of the fix reports:** "Its script passes. After a move was called off, a first miss in the zone was answered 51 s later, within the cost that the fix states."
