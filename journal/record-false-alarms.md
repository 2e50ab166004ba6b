# Two false alarms of the whole-system record

A check of the ticket fixes ran [the record](../checks/record/README.md) and got two failures, neither of them kept:

- `restore --seed 7304 --rate 500`: two acknowledged updates of `gone.earth.` were "lost", 2.7 s after a restore ended and just after a leader's kill.
- `orders --seed 7303 --rate 500`: two updates were "applied twice", each near a `load`.

Both messages were reproduced in kept records, and in those the record's own code was at fault. The product was not changed.
That the first two runs had the same causes is an inference, since their records are gone.

## The lost updates

The judge knows that an update was applied only by its step in an IXFR. After a restore, a secondary asks from a serial of the old history and rightly gets
the whole zone. So nobody read the steps between the restore and that transfer. The judge excused updates for 2 s after a restore, and called later ones lost.
`gone.earth.` is the last of Earth's zones in a secondary's round, so it tends to wait longest. The adoption and the kill are not needed to explain it.

- A plain rerun of seed 7304 passed, but had such gaps in it, of 8, 4, 5 and 1 serials. Each had exactly as many acknowledged updates without a step,
  and replaying those on the zone before the gap gave exactly the zone after it.
- With the secondaries of `gone.earth.` held back for 14 s, the old judge called update `2-67-0` lost. An IXFR from the restored serial, in the same run,
  had it as step 100001561. Given that transfer too, the old judge passed the record.

Now a secondary at the origin also asks from the serial at which an order began the history anew. That made the rule stricter: the old one excused every
update from a backup until 2 s after the restore, even those that the restored island had acknowledged, and near the restore those of other islands.
The new one excuses only updates that were sent to that island before it was stopped. It therefore rejects records of restores that the old clients made.

## The updates applied twice

The `load` order exports a zone, adds a stamp and loads that with `force=true`. Writers rest from 0.2 s before, but an update under way can still land after the export.
The forced load then undoes it, as documented, and so puts the writer's earlier mark back. The judge took any step that adds one mark for that mark's update.

With the writers let go for 0.4 s between export and load, the old judge gave both of the first run's messages for two of four loads. Each accused step holds the load's stamp.
Serial 1016 is serial 1014 and the stamp, and 1040 is 1038 and the stamp.

Now a step with a stamp is a load's. It must fall within an ordered load, and give a version of the zone that has every update acknowledged before the export began.
Before, a load's step was not checked at all.

## Planted faults

The new judge named each of these. `forge.py` has the first two; the others were planted once. The whole of `forge.py` was not run again.

| planted | record | named as |
|---|---|---|
| an acknowledged update with no step | loads; restores | lost |
| a later step with an earlier update's mark | loads; restores | applied twice |
| a loss just after a load began, or just after a restore | loads; restores | lost |
| a repeat in the step after a load | loads | applied twice |
| an export that lacks an acknowledged update | loads | no version since its export began |
| a load that drops a record | loads | no version since its export began |

## Every run

All had `--rate 500`, and up to three shared six cores, so their times say nothing.

| plan and seed | changes | old judge | new judge |
|---|---|---|---|
| `restore` 7304 | old clients | passed | 18 lost: the four gaps above |
| `orders` 7303 | old clients; 12 loads and 8 pauses only | passed: no reproduction | passed |
| `orders` 7303 | old clients; loads only, with late writers | **2 applied twice** | passed |
| `restore` 7304 | slow secondaries, 50 s | not run | passed; the restore outlasted the load |
| `restore` 7304 | slow secondaries, 80 s | passed | passed; the restore outlasted the load |
| `restore` 7304 | slow secondaries, 80 s | **1 lost** without the new transfers, else passed | passed |
| `all` 8101 | | passed | passed |
| `orders` 8102 | | passed | passed |
| `restore` 8103 | | passed | passed |

Updates from 5 s before a removal or a move until 2 s after it are still excused if no step shows them.
