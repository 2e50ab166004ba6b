# A secondary mixed two histories before a restored origin heard a neighbour

`secondary-before-a-neighbour`. It was left over from [the fix for the second leap](secondary_mixes_two_lives_after_second_leap.md), and found by reading. **Fixed.**

**How it showed.** A zone had outrun the leap of a restore. Its new life passed a secondary's serial before any neighbour was heard, and the secondary was sent the steps of the new history.

**Cause.** Only a neighbour's word marked serials as reused.

**Fix.** `Endings.reuseOf`. An island that has ever leapt doubts every serial of the zones that it numbers. A gateway sends a client the whole zone once, and steps when it comes back with that serial or a later one (`ServedClients`).
A neighbour does not end the doubt, as a secondary can be ahead of every neighbour. Nothing is stored, so this holds in every format.

**Tests.** `TransfersTest.afterALeapASecondaryTakesTheWholeZoneOnceAndThenTheSteps`, and `EarlierLifeTest.aRestoredIslandThatHasHeardNoNeighbourDoubtsTheSerialsOfItsSecondaries`.

**Cost.** At such an island, each secondary takes each own zone whole once from each gateway, and again after that restarts. A gateway remembers 100,000 pairs of secondary and zone.

**What is open.** If the leap was outrun and no neighbour knows it, the second of two secondaries with one address and key is sent steps (`secondaries-share-an-address-past-the-leap`, in `TransfersTest`).
Their requests are equal, so the only cure is never to send steps, and that would end IXFR at every island that was ever restored.

**An independent check of the fix reports:** "With dig at a restored island with no neighbour, the first IXFR gave the whole zone and the next gave steps."

**Ended by [ceilings](../serial-ceilings.md).** A zone with a ceiling repeats no serial, and keeps its steps. Any other goes whole to every secondary until `zone set --incremental`.
