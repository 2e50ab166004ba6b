# A gateway that was left behind passed its health check

Script: `full_gateway_passes_health_check`. Found by the independent check of the core.

**How it showed.** A gateway's disk filled, and the others went on. It refused every HTTP lookup and transfer after 5 s, while `/healthz` gave 200.

**Cause.** `Fence.mayAnswer` looked at being behind only until the node had first caught up.

**Fix.** A node is catching up again once it has lacked one floor's view for 50 beats, which is when reads give up, or at once if it is told that no view will come. It passes again by the rule of a start: within half a second of its peers. The gap between the two bounds keeps the check from flapping. A node that answers from its own view is at the floor, so a peer that answers the passed queries passes.

**Not taken.** Failing whenever the node is left behind, which takes 2 ms, would move the floating address in every drain. Failing on a full disk would fail all gateways when all are full, though each answers.

**Tests.** `FailoverTest.aNodeThatStaysBehindFailsItsHealthCheckAloneUntilItIsLevel` and `aNodeThatLacksAViewWhichWillNotComeFailsItsHealthCheckAtOnce` failed without the fix. `aNodeThatTrailsALongDrainByFourSecondsPassesItsHealthCheckThroughout` guards against flapping.

**Cost.** The address leaves a gateway that could still pass UDP queries on. One that falls behind gradually is noticed up to 5 s late, since one floor is timed at a time.

## What an independent check then tried

An independent check polled three gateways under updates. None gave 503 through two transactions of 200,000 records, a pause of 7 s or the leader's death. A gateway whose disk filled failed after 5 s and passed a second after it had room; with all three disks full, only the one that refused lookups failed. In a drain of 800,000 records, a gateway that was stopped for four fifths of the time failed once, for 7 s, and the others never did.
