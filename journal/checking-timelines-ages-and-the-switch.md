# Checking timelines, ages and the switch

An independent check read the code of [timelines](timelines.md), of the ages of remote zones and of [the switch](the-switch.md). It then tried the likeliest breaks on labs, by the manual's steps.
It found two losses, both where a rollback meets the switch. Both are fixed.

## The promises

- An island tells a zone that its origin removed from one that it forgot, and keeps the second. It raises no fork without a rollback, except in the one case under "The false fork".
- No other island's wall clock makes a zone look fresh by more than 10 s.
- The switch loses nothing that was acknowledged or shown, skips no serial and answers every open ticket.
- A link between a switched party and another pauses under two alarms, which end by themselves.
- Whatever a folder holds, its node comes to run the right program.

## What was tried

Each lab began on the last 0.4. Islands had one gateway unless the row says otherwise.

| trial | result |
|---|---|
| Earth, a relay and Mars switch in that order, with 10 updates, a change to a fetched name and a ticket waiting. | All arrived. Mars's IXFR had every serial from 1 to 11. |
| The alarms in that lab | `link-version` stood at the switched end and `neighbour-switched` at the other, for both links. Each named the right party, and none was left at the end. |
| The relay is killed as it copies its store, then as the converter runs, then just after it writes its mark. | It finished each time with no new order. The last kill left `parcels/`, `scratch/` and `upgrade` for good, which the manual now says. |
| Both gateways and the relay lose `format-5`, with 50 tickets open and updates not yet sent. | Nothing was lost, and no alarm was left. |
| One member of three loses that file, and then all three. | Each wrote it again, set nothing more aside, and answered at the last serial. |
| After the switch, Earth's clock is an hour ahead. Its changes wait a minute at a hub while Earth is dead. | 152 s after Earth's death, the whole replica's age read 146 s and the partial one's 148 s. Believing the clock would have given about 90 s. |
| Both switch. Earth adds a zone, goes back to its folder of 0.4, adds and removes another zone, and switches again. | Mars kept the zone, its replica and its fetched name, under `forked-history`. |
| The same, but the lost zone and the rollback both come before Earth's first switch. | **Mars dropped the only copy of the zone.** Fixed. |
| Before its switch, Earth goes back past an update and removes that zone. | **Mars dropped the only copy of the update.** Fixed. |

## The forgotten zone

Version 0.4 compared the last 16 additions of zones. The converter dropped them, and kept only the first free zone number. Once the origin had used the forgotten zone's number again, nothing showed the rollback.
The two parties need only be out of touch from the rollback until both have switched, and the switch itself pauses their link. `checks/mended/rollback_before_the_switch.py` shows it.

| option | verdict |
|---|---|
| Keep every zone that the first list after the switch lacks. | A zone that was removed or hidden during the pause would go on being served. |
| Turn the old additions into runs. | Runs are signed and counted from the first. An origin knows all its additions and a hub only 16, so the heartbeats that a hub keeps would no longer verify. |
| Put them before the first run, unsigned, and compare the stretch that both sides know. | Chosen, as `Prelude`. It costs about 6 bytes an addition in a whole list, until the origin's next epoch. |

The origin's prelude is whole and has an end, so this also covers more than 16 additions. If two preludes differ from the first addition that both know, every zone that leaves the list is kept. That needs a real rollback.

## The forgotten update

A change from before the switch has no stamp, so every timeline covered it. If the zone is still listed, its hash chain shows the fork. If the origin has removed it, nothing is left to compare. Version 0.4 had this fault too.
`checks/mended/removal_hides_changes_lost_before_the_switch.py` shows it.

The origin keeps the last sequence and digest of each zone that it removed, so a replica could ask for those. But they prove nothing to a replica that lags, and a hidden zone has none.
So the rule is the cautious one. A session's first list may have a prelude and no run in common with the island's timeline. An unstamped whole replica that this list lacks is set aside.

That had a cost. A zone that was removed, hidden or moved during the pause raised `forked-history` with no rollback, and its names missed until `adopt`.

## The false fork

That cost broke the promise that the switch raises no fork, so the replica now asks. It sets the zone aside with no alarm, and sends the origin its sequence and digest (`Doubts`).
A known version is dropped like any other, one round trip late. An unknown one stays under the alarm. `checks/mended/orders_in_the_pause_raise_a_fork.py` shows it.

| what the origin answers from | verdict |
|---|---|
| the last digest of a removed zone | It clears only a replica that was level, and under load the pause leaves every replica behind. |
| the zone's live history | A removal deletes it, and a hidden zone releases it, both before the question can come. |
| a digest of every kept version, written once by the converter (`VersionsStep`) | Chosen. One lookup serves for removing, hiding and moving. It costs 8 bytes a kept transaction, and one pass over the history in each conversion. |

One case remains: 0.4 itself removes the zone, and so deletes its history before the converter runs. Take a replica at sequence 1, which added the name `a`.

| history | the origin | what it keeps |
|---|---|---|
| no rollback | adds `a`; replaces it by `b`; removes the zone | sequence 2, and the digest of a zone with `b` |
| rollback | adds `a`; goes back; adds `c`; replaces it by `b`; removes the zone | the same |

The replica is the same too, so two switched gateways cannot tell these apart, and the copy is kept. Before the conversion the origin's unacknowledged messages could sometimes differ.
Reading those would need every old layout, and would say nothing to an island behind a hub.

## Read, with no fault found

- The converter's steps that edit one row read it from the new store, so none undoes another. None reads a clock or the machine.
- Statements of the directory that the switch drops on their way are repeated until they are acknowledged.
- An origin whose clock is set back keeps its positions rising, so no later change is taken for forgotten.

## Not tried

Kills of gateways during the switch, which `SwitchKillsIT` covers. A prelude that passes through a hub after a rollback. A replica whose own clock was ahead and is set right, beside an origin whose clock is ahead:
by the code, `Timeliness` could then keep a bound that is too late, by at most the light time. [It was tried later](ages-without-clocks.md#three-holes-in-the-first-version), and the error was hours.
