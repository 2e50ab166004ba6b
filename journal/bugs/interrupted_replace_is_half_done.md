# An interrupted `member replace` could not be repeated

Script: `interrupted_replace_is_half_done`. Found by the check of the operator's tools.

**How it showed.** The gateway that took the order died between its two steps. The same order was then refused, and the island stayed at four of five.

**Cause.** The steps were only in that gateway's memory, and an order whose first step was done looked like a mistake.

**Fix.** A repeated order takes the step that is left, and one that is complete succeeds. Nothing stored tells a half-done order from a mistyped name, so it counts as half done if the number of members is even, or if the config lists the old member and not the new. Otherwise it is refused as before.

**Test.** `ClusterNodeTest.aReplacementThatWasInterruptedIsGivenAgain`, after either first step, was refused without the fix. `aReplacementWithAMistakenNameIsRefused` keeps the refusals.

**Cost.** On an island of even size, a mistyped old name adds the new member and removes nobody. So the reply's list of members is worth reading. The rule was narrowed later, and then gave way to [a note in the log](replace_by_latest_member_only_removes.md).

## What the independent checks tried

The independent check repeated an order after a kill, and it took the step that was left. It found that a mistaken order, whose new gateway was already a member, passed for a repeat and removed a sound member.
