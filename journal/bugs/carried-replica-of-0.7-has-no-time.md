# A carried replica of 0.7 had no time

Found by reading, before any release had it. [An earlier mend](tail-overtakes-the-holders-list.md) gave `Carried` a field that the rows of 0.7 lack. An island that was upgraded during a move would have thrown in every log entry that looked at that replica.

**Fix.** Such a row counts as parked at the start of time, which gives the behaviour of 0.7.

**Test.** `CarriedReplicaTest.aRowOfTheLastReleaseIsRead`.
