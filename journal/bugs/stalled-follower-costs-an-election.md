# A stall of the only follower cost an election

KC35. It was left by [the fix of slow refills](refill-begun-again.md).

**How it showed.** With one member of three out, each stall of the follower for over 400 ms began a new term.

**Cause.** MicroRaft's leader steps down when a majority is silent. That helps only if the silent ones can elect another.

**Fix.** A leader goes on while the followers that it has heard in the last 900 ms are just enough for its own majority (`Elections.outlastsStall`). A leader that goes deaf to two followers at once steps down as before.
A longer stall still costs an election, but has by then used up the second within which updates must resume.

**Test.** `SlowRefillTest.stallsOfTheOneFollowerThatIsLeftCostNoElection`, which fails without the fix.

**Cost.** A leader that goes deaf to its followers one after the other is replaced up to 0.5 s later.

## What an independent check then tried

An independent check paused the only follower of a real island under updates. Three pauses of 0.6 s kept the term, and one of 1.5 s began a new one.
