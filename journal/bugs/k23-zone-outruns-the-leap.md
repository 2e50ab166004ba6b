# A zone can outrun a restore's leap

K23.

**How it shows.** After a backup at serial 1, a zone's serial is raised to 500,000,000. The restored island shows 100,001,001, and still does 40 s later, with an open link to a neighbour that holds the later serial.

**Cause.** The leap is 100 million, and 100 more for each second since the backup. It takes no account of what the zone really reached.

**Fix.** `ShortLeaps`. In format 4 an island that is offered a new epoch tells the origin the serials that it holds, whole or partial. A zone that has not passed one takes an empty transaction to 100 million beyond it. This covers a second rebuilding too. Each island is believed once in an epoch, and never against `--serial`.

**Tests.** In `EarlierLifeTest`, `aZoneThatOutranTheLeapLeapsAgainOnceANeighbourIsHeard` and `aSecondRebuildingLeapsPastTheFirstOnceANeighbourIsHeard`. Without the fix the serial stays at 1278 and 1001. `OlderSerialTest` and `EpochTest` each used a short leap to give a replica an older serial, and now use the operator's serial for that.

An island that was formed again by mistake does not leap this way, since its operator may have chosen `rewind`.

The simulation's serials outrun the leap too, and its first seed failed on a transaction that no client had sent. Its model now takes an empty one, if that leaps by just this rule past a serial of an earlier epoch.

**Cost.** A new message. A neighbour can move a restored origin's serials forward once, though no record.

**What no evidence reaches.** Until a neighbour is heard, a backup after which the serial was raised looks the same as one after which nothing happened. The zone's earlier rate says nothing of a serial that is set by hand. Withholding own zones until then would make local names depend on a link. The same holds for good of a serial that had reached no other island. `simulation.KnownBugsTest.aRestoreShowsNoOlderSerialBeforeItHearsANeighbour` shows this part.

## Why the rest has no fix if every disk is lost

The restored island has the backup and the time. A past in which a zone got to any serial after the backup gives the same two, and no serial is newer than every other (RFC 1982). So one of three promises must go:

| remedy | what it breaks |
|---|---|
| withhold own zones until a neighbour is heard | local names resolve with no link, for any length of time; and a neighbour may not know the last serial either |
| refuse a change that raises a serial faster than the leap grows | an update or a file may bring any newer SOA |
| acknowledge such a change only once another island has it | an update needs only a majority of its own island |

**A fix is left to try if a data folder survives,** as with `restore --replace`. It has the later serials, and `restore` sets it aside unread. The leap cannot come from it, since every node must make the same first checkpoint and their folders differ.
The gateway could hand those serials in as a command once it runs, as it does its note of hidden zones, and answer no own zone before that. This has not been tried.

## What the independent checks tried

The independent check saw a zone that had outrun the leap pass it once a neighbour was heard. It found that a neighbour with a much older serial sent a restored serial round the circle, to before that of the backup (`old_neighbour_sends_restored_serial_back`). A zone that was added again after the restore ignored the serial that had been told (`zone_added_after_restore_ignores_told_serial`).

## Ended by ceilings

The second remedy was taken: [a serial that would pass its ceiling is refused](../serial-ceilings.md). `CeilingsTest.aJumpPastTheCeilingIsRefusedAndARestorePassesAllBelowIt` has this input. A rebuilding and a void backup still have no bound.
