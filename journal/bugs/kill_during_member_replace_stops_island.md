# A death during `member replace` stopped an island of three

Script: `kill_during_member_replace_stops_island` (K66). Found when the list of known bugs was tried.

**How it showed.** Another member died just as the old one was removed. The leader was left alone of two, though three gateways ran.

**Cause.** The old member was always removed first.

**Fix.** The new one is added first if the old one runs. A member that is down still goes first: it is no spare, and among four it would only raise the majority.

**Test.** `ClusterNodeTest.aReplacementSurvivesTheDeathOfAnotherMemberBetweenItsSteps` fails without the fix. `aChangeOfVotersWaitsUntilReadersHaveReachedTheLast` now finds four voters between the steps, not two.

**Cost.** None. A member that keeps its name or its address, or one of nine, is still removed first.

## What the independent checks tried

The independent check replaced a member of a half-upgraded island under load, and killed the gateway that took the order between the steps. The island had four members then, and no sampled update was missing.
