# Two members that were astray could leave together

Found by reading the code.

**How it showed.** In the simulation, the network failed for a few seconds just after a wrong leader and its copy had found that they were astray. Each left to be refilled, and the third had no majority to refill either.

**Cause.** They left a second apart, but each counted the other as running for 1.6 s after its last greeting.

**Fix.** A greeting says whether its sender waits to leave. A member announces that for at least 1.5 s, counts only peers heard within 0.7 s, and does not count one that waits and comes earlier in the list. The mark is a last byte, which earlier versions do not read.

**Test.** `AstrayTest.twoOfThreeNeverLeaveTogether`, with the cut at 40 moments. Without the fix, the island never came back in three of them. Its first versions cut only the two apart, and passed without the fix too, probably as the first was refilled before the second left.

**Cost.** A member that is astray is refilled up to 2 s later, and answers nothing meanwhile.

**A first try** kept the 1.6 s and waited 4 s. Five different stores then took over 40 s to become equal, and two existing tests failed.

## What the independent checks tried

The independent check ran gateways of 0.3 beside new ones, and they took the longer greeting. It did not send two members astray.
