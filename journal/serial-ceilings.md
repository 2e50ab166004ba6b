# Serials stay under a ceiling that every backup knows

## The problem

A restore raised each serial by a guess: 100 million, and 100 for each second of the backup's age. Nothing held the island to that guess. One load of a file with a
date for its serial outran it, and the restored island then showed an older serial until it heard a neighbour ([K23](bugs/k23-zone-outruns-the-leap.md)). Every
patch was another guess. `DeferredLeaps` made followed zones owe the leap, `ServedClients.vouchFor` told secondaries apart by address and key, and what was known of one apex
lay in eight tables. Three known wrong answers remained, and each needed only a restore and one ordinary event.

The notes on K23 list three remedies, each of which breaks a promise. The cheapest to give up is "an update may bring any newer SOA".

## The rule

Each own apex has a ceiling, which starts 100 million above its serial and rises by 10 a second. A change above it is refused, and a restore goes just past it.
It is one straight line, so every copy of the state agrees on it at any later time. `Line` holds it, and `ApexSerials` is now the one record of an apex.

| option | why not |
|---|---|
| a ceiling that trails an idle serial, so that it never drifts half way round the circle | A backup cannot know how far it trailed. In a toy model a second restore went back. |
| new room for a restored zone | The same: a second restore from that backup knows nothing of the room. It also failed in the model. |
| lend a restored zone room, by starting it further ahead | The second restore starts further ahead by the same amount, so nothing is gained. Room can only come from time that passes between two restores. Not built. |
| read the later serials from a surviving folder | The members' folders differ, and a restore must work with none. Not built. |
| 100 a second, as the old leap had | A backup would expire in 8 months, not 6 years. The backlog that the design is sized for averages 2.5 edits a second. |

## Which time

The first design enforced the line by elapsed time, and had a restore add the backup's age by the wall clock. Working an example by hand broke it. Elapsed time stands still
while an island is off, so a later backup knows a *lower* line than an earlier one. Restore the earlier and then the later, and the serial goes back. So the line is anchored in mission time
(`IslandSerials.lead`), and every restore evaluates the same line at the present. `CeilingsTest.aRestorePassesEveryEarlierOneFromAnyBackupThatHolds` has that example.

A running island uses the command's mission time, clamped to within 30 s above elapsed time. Elapsed time alone moves in steps of 10 s, which would refuse every update for the first 10 s after a restore.
The clamp keeps a fast clock from raising a ceiling. A restore still trusts its own machine's clock, as it did.

## Resetting

`backup --supersede` starts new lines. Two kinds of copy must have them before a serial may use them: the backup, and each member's folder, since any can be salvaged.

| option | outcome |
|---|---|
| one command, after checking that all members are up | A member can die between the check and the entry, and be the survivor. And a download that fails leaves no valid backup. Not built. |
| read the followers' log positions from Raft | Only the leader has them, and a command may use nothing but the state. Not built. |
| **a roll call through the log** | Chosen. Each member proposes `Present` once it has applied the new lines. Until all have, and the file is saved, the lower of the two lines binds. |
| generations, so that a reset writes one row | A record that slept through two resets needs the line in between. A reset writes a row for each apex instead. |

A reset alone gives 100 million, which does not reach from 7 to 2027010500. So the order takes `--serial ZONE=N`, and the refusal prints it. Letting a refused update leave its wish in the state
was dropped, since a client could then steer the operator's next backup.

An island with no backup does the same two steps unasked. Updates that state a far serial wait for them (`Headroom`), and keep their place on their connection.
Retrying after a refusal was the other way, but a signed request's refusal is kept as its outcome, and pipelined updates would overtake it.

## What has no ceiling

- **A zone that the backup lacks.** The island keeps one line for all unknown zones, in heights above the file's serial. So adding the same file again passes whatever the lost life reached.
- **A primary's serials.** `primary remove` is refused above the ceiling, so the island's own numbering is bounded. Before `resume` the order is taken for a repeat, and leaps. Afterwards it still needs the primary's word, since the primary may have jumped.
- **A backup of 0.4.** The converter cannot tell whether an island was ever backed up, so it assumes so. Otherwise the island would reset its ceilings unasked, and run away from that backup.
  It marks the state `UNBOUNDED`, which a running leader clears at once. A restore that finds the mark adds 900 million to each line. That makes a rebuilding's 1,000 million, and a second restore still passes the first.
- **A void backup** holds the same bytes as a good one. `ShortLeaps` stays for these cases.

Where no ceiling bounded the lost life, a secondary may hold one of our serials with other records. Two secondaries behind one address send equal requests, so such a zone goes whole to all.
That would last for good, so `zone set --incremental` takes the operator's word that all have had it. Zones with a ceiling keep their steps, which they used to lose once for each gateway's start.

## Wrong guesses

- I kept an apex's line whenever its zone was removed. `EarlierLifeTest` showed that a zone which moved away in the lost life, and came back, began under a line that the other island had never kept. An outdated zone's line is now dropped, unless a deed brings a new one.
- Heights are signed distances. A told serial from a later epoch, 2,300 million ahead, read as behind, and the leap that it asked for was refused as too long.
- Past 2^31, a file's serial 1 is "newer" than the zone's, so adding the old file met the ceiling. A smaller number that is newer only far round the circle now counts as old.
- `Supersede` first carried a map keyed by names, which the log could write and not read. 14 of the first 40 seeds stopped on it.

## A fix that lost

Seed 35 barred a partial replica with no restore and no fork. Its origin had jumped the serial round the circle, and a reply overtook the heartbeat that names its new run.
17a2a145 kept the bar, and lifted it once a heartbeat had proved the branch. That raised a false alarm meanwhile, so the simulation's check had to allow it. It was undone, since a replica that waits for the heartbeat needs no change to the check.

## Cost

An edit costs two comparisons, and each zone of a command costs two reads of the store. The table has the CPU time of the state's thread for a transaction of one record, on a lone gateway with a backup.
Each figure is the third call of a run. The two versions ran in turn, on four cores of a busy machine.

| one call of | before, µs | with ceilings and bases, µs |
|---|---|---|
| 300,000 transactions in one zone | 5.5, 5.0, 4.9 | 4.5, 5.2, 5.5 |
| 100,000 over 20,000 zones, so each is alone in its command's draft | 23.8, 22.9, 19.9 | 24.3, 30.2, 26.1 |

Three calls of 3 million transactions each were all taken, at 102,000 to 117,000 a second.

- After a restore each zone takes 10 updates a second, and at most 300 at once, until `backup --supersede`. The alarm is raised at once, since a burst can come at any time.
- A resolver's zone takes a serial for each changed answer. One that averages over 10 a second uses up its room like any zone, and then its answers wait.
- A reset and a restore each write one row for each apex, in one command.
- If `backup --supersede` fails after its first step, later backups have the new lines and earlier ones the old. Both are enforced, so one restore from either is right. A second, from the other kind, may not be. An alarm asks for the order again after an hour.

## Checks

`CeilingsTest` has each case above, with twenty years at ten a second. The simulation's `RESTORE_PASSES_EVERY_SERIAL` notes every serial that an island gives, and knows nothing of lines.
`checks/plant` takes the refusal out, and sees that caught.
