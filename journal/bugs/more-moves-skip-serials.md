# Three more kinds of move skipped serials

They were marked `some-moves-skip-serials`, and have no script or id. Found by the work on [subscribers through a move](../subscribers-through-a-move.md). In each, a subscriber that was away took a fresh copy.

| case | cause | fix | test in `PartingTest` |
|---|---|---|---|
| The zone left one island twice. | A tail had one end, and stopped at its gap. | It names the island that has each gap, which sends the subscriber back. | `norDoesAZoneThatLeavesOneIslandTwice`, `norDoesAnyRowOfStays` |
| The old island hid a pattern above the zone. | That dropped the tail. | Only the holder's word counts for a zone that it publishes. | `norDoesAPatternThatTheOldIslandHidesAfterwards` |
| The zone was updated while its suffix awaited the papers. | An unlisted zone had no followers. | `UnopenedZones` keeps the version that was added, and the history since. | `norDoUpdatesWhileTheSuffixIsClosedForWantOfPapers` |

**What went wrong.** The first try sent a subscriber to and fro for ever. A zone that came back unchanged began one sequence further on, so each island took the other to have the gap. Such a zone now takes up its old head, and a gap counts only if the records differ.
The tests also showed that a list tells of a longer tail only when it adds or removes a zone. An origin now reads the present holder's list too.

**Not changed.** If an operator opens the suffix, only the present version is published. A closed suffix is there to be reviewed, and its history could hold what the operator took out. `butAnOrderPublishesOnlyWhatTheZoneThenHas` guards that.

**Cost.** A round trip for each stay. The version that was added is only in memory until the papers come, so a restart of all gateways before then still skips.

## What an independent check then tried

An independent check moved a zone five times between two islands, once back unchanged, and killed the first island twice. An absent subscriber and a present one both got every serial. Updates before the papers also arrived, but the subscriber lost its earlier history (`zone_added_before_papers_wipes_history`), and a restart before the papers skipped them, as the cost says. It did not run a hidden pattern at the old island.
