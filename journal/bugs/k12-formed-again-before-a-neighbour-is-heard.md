# An island that is formed again shows old serials until it hears a neighbour

**Open.** K12, K22.

**How it shows.** An island that showed serial 278 loses its disk in a blackout, and is formed again without `--rebuilt`. It shows serial 1 (K22), and acknowledges an update that a later restore would lose (K12).

**Cause.** Only a neighbour tells it of its earlier life. If nothing of that life is left on its machines, this founding looks like a first one, so a fix needs other evidence or a word from the operator.

**What is mended.** `form` already noted each epoch in `NODE.epoch` beside the config, which outlives the data folder. It now refuses an empty folder without `--rebuilt` if that file names an earlier founding. `FoundingIT.anIslandThatLostItsFolderIsNotFormedAsANewOne` shows it. The cost is that an operator who begins again before the island has served must delete the file. One older test formed a member twice in its set-up, and now gives `--rebuilt`.

**What no evidence reaches.** If that file is lost too, the machines hold the same bytes as at a first founding in a blackout. Holding the zones back would then stop every new island until it has a link, and a lone island for ever.

`form` has the config, the keys, the federation's file, the zone files and the time. All of them can be equal at a first and a second founding, so no rule over them can act in one and not the other. Acting in both fails too:

| remedy | why not |
|---|---|
| always leap, or take the serial from the clock | A new island must serve its files' serials, and a signed zone cannot leap. The earlier life may have got past any leap, and its updates would still be lost. |
| refuse old keys | They are made before a first founding too, perhaps long before, and say nothing of whether they were used. |
| ask the operator whether the island is new | `--rebuilt` asks that already, and this bug is its wrong answer. |

**Test of what is open.** `simulation.KnownBugsTest.anIslandThatIsFormedAgainShowsNoOlderSerialBeforeItHearsANeighbour` and `anIslandThatIsFormedAgainTakesNoUpdateBeforeItHearsANeighbour`.

## What the independent checks tried

The independent check saw `form` refused on machines that this version had formed or restored. An island that 0.3 had formed had no epoch file after its upgrade, and was formed again unrefused (`upgraded_island_is_formed_again_unrefused`).
