# Changing the rules after 0.5.0

**The problem.** Most mends of this round change what a replicated command does. Two members that apply one entry under different rules end in different states, and an island must still upgrade node by node.
`FormatSwitchTest` shows it: with the check of a checkpoint's format taken out, members disagree within 13 entries.

## Options

| option | why it lost or won |
|---|---|
| A gate in each changed rule | About 100 lines at first, but thirty branches that stay in the source. One forgotten branch splits an island. |
| The switch from 0.4 again | It needs an order, a converter and a pause of the links, and repeats much of 1,850 lines. |
| Old members send effects to new ones | The last stretch of entries has no effects, a lone gateway has nobody to ask, and effects carry no results. |
| **A checkpoint names its format, and only that format's program runs it** | The source keeps one set of rules. The log, votes and links carry on. |

[The design](../docs/design/cluster.md#versions) has the steps. The program of format 5 is pinned in `bin/release`, and calls itself 0.5.1.

## What changed from the trial

- The trial asked for the last checkpoint at every step. A failed checkpoint wakes the applier at once, so on a full disk that would have been a busy loop. It is now asked for once, and retried after the usual rest.
- A member says that it is ready only with a sound state and room on its disk, since after the switch it can do nothing but write a checkpoint.
- One wait of 30 s would let all members behind a dead one restart together. Each now waits 30 s for every earlier voter that is missing.
- A leader that has applied the switch does no more of a leader's work, as its state is frozen.
- An island that never switches would keep the old bugs in silence, so it raises `upgrade-held`.
- The first plan gave all of `salvage` to the old program. That would have founded the new epoch under the old rules, and its preview would have had to publish a checkpoint.
  The old program now only replays its part of the log into scratch, by the hidden command `replay`, and the new one does the rest.
- The pinned program has the mends of `salvage`'s reading and of the return, since a damaged or returning gateway of format 5 runs that program.
- The mechanism stays in the source, though only the pinned program uses all of it today. So its tests run in CI, which those of the switch from 0.4 do not.

## Cost

The package holds a third program, which shares all its libraries with the newest. Each gateway restarts once more. Updates and tickets wait from the switch until a majority runs the new program.
A gateway that has the package and has not switched starts two programs at each start.

## What the independent check's finds changed

- `upgrade_with_mixed_packages_stops_island`, `replace_switches_island_unasked` and `death_in_switch_stops_updates` each have a file under `bugs/`.
- A member whose last checkpoint failed is not ready for the switch. That was found by reading, and has no test.
- **Left, by reading:** a member that died in the switch from 0.4 to 0.5.0, and first starts again with this package, converts to format 6 while its island has format 5. Empty its folder before it starts.

## Tests

`FormatSwitchTest` kills members of islands of one, two, three and five during the switch, with a later program whose rules differ. `UpgradeFrom05IT` does it on processes, from 0.5.0 and beside a neighbour of 0.5.0, and salvages logs on both sides of a switch.

## What an independent check then tried

An independent check took islands of one and three from 0.5.0 node by node, with a step back, kills, link cuts and 139 open tickets, beside an island and a relay of 0.5.0. No update or ticket was lost, and no serial went back; an island of three paused its updates for 5 to 6 s, and its lookups for at most 0.2 s.
Old, empty and copied folders, a kill of all three at the switch, a lone gateway's full disk, six kinds of damage to its first checkpoint of format 6, and backups of 0.5.0 all came through.
It found three faults: `upgrade` stops an island of 0.4 whose gateways have different packages, `member replace` can set off the switch between its two steps, and the death of the first voter at the switch stops updates for 37 s and lookups for 6 s.
