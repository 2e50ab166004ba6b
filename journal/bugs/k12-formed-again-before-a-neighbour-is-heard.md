# An island that is formed again shows old serials until it hears a neighbour

**Open.** K12, K22.

**How it shows.** An island that showed serial 278 loses its disk in a blackout, and is formed again without `--rebuilt`. It shows serial 1 (K22), and acknowledges an update that a later restore would lose (K12).

**Cause.** Only a neighbour tells it of its earlier life. If nothing of that life is left on its machines, this founding looks like a first one, so a fix needs other evidence or a word from the operator.

**Test.** `simulation.KnownBugsTest.anIslandThatIsFormedAgainShowsNoOlderSerialBeforeItHearsANeighbour` and `anIslandThatIsFormedAgainTakesNoUpdateBeforeItHearsANeighbour`.
