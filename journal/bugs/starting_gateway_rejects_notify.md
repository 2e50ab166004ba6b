# A starting gateway rejected a NOTIFY for good

Script: `starting_gateway_rejects_notify`. Found by an independent check of version 0.5.0.

**How it showed.** A gateway that had yet to load its state replied NOTAUTH, which BIND takes as final. The new name was denied until the next REFRESH.

**Cause.** It judged the NOTIFY by a state that it did not have. One that was down, or killed just after its acknowledgement, lost it too.

**Fix.** A gateway that has joined or been refilled proposes `CheckAll`, and the leader checks every zone. A gateway also remembers the last 10,000 zones whose NOTIFY it refused, and passes one on if that zone then gets another primary or key.

**Test.** `NotifyInboxTest.aGatewayThatStartsHasTheLeaderCheckEveryZone` and `aNotifyThatCameBeforeItsZoneWasKnownIsPassedOn`, seen to fail without the fix.

**Cost.** One SOA query for each followed zone when any gateway starts, as at a change of leader.

**Not chosen.** Silence until the state is loaded relies on the primary repeating itself for long enough.

## What an independent check then tried

An independent check ran the script, which passed. It also killed a follower, and later stopped one, and changed the primary with no NOTIFY. Each restart brought the change under the same leader.
