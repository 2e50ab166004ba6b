# A paused leader brought back an old address

Script: `paused_leader_brings_back_old_address`. Found by the check of existing DNS servers.

**How it showed.** A leader was paused with the resolver's reply in its socket. When it resumed, it proposed that reply through the new leader, and the old address replaced the new one on every island.

**Cause.** A finding named neither the lead nor the verdict that it replaced.

**Fix.** From format 4 a leader takes the next *lead number* by a command before it looks at anything, and wraps all that it proposes in that number. A finding under an earlier number is refused. That covers failures, abandonments, confirmations and the alarm as well. The next look is also timed from the start of this one, so a lone gateway that was paused looks again in time.

**Test.** `OutsideTest.whatAnEarlierLeaderFoundDoesNotApply`. It fails when the comparison of the numbers is taken out.

**Cost.** One more log entry before a new leader's first look.

**Way not taken.** Naming the replaced verdict is not enough. A new leader that finds the held verdict still right writes nothing, so the old finding would fit.

## What the independent checks tried

The independent check ran the script again, and paused each gateway of a newly upgraded island in turn while an address changed. The old address never came back.
