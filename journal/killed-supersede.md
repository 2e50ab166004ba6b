# The next backup ends a killed `--supersede`

## The problem

`backup --supersede` sets new ceilings, saves a backup, and then lets serials use them. If it was killed in between, every later backup had the new ceilings, while the earlier ones still held with the old. A restore from a later backup began at 1,000 million, and a second, from an earlier one, at 100 million.

[An earlier mend](bugs/failed-supersede-parts-backups.md) had each ordinary backup take such ceilings back. It was undone: a backup just before the last call made a living command fail *after* it had replaced a good file with a void one.

## The options

| option | verdict |
|---|---|
| Make the reset and the download one call, and abandon the reset if that call breaks | It ends two documented routes. A command that dies after the last byte has still saved nothing. |
| Have the next backup always finish the reset | Safe, but an order that the operator interrupted would void all earlier backups, with a notice that only cron sees. |
| Abandon by the reset's age | A large download outlasts any age, and a backup within it has the fault. |
| Have an ordinary backup always take the ceilings back, unless the file may be saved | Safe, but a schedule of backups could starve a long `--supersede`. |
| **The same, once the command has been silent for 10 s** | Chosen. |

## The rule

The log decides one race. Just before its rename, the command calls `saving`. That is refused if the ceilings have been taken back, so the old file stays. Once it has passed, they can never be taken back, not even by a later reset's failure.

A backup that finds ceilings awaiting theirs does one of three things.

| the other command | this backup |
|---|---|
| calls `alive`, every 2 s | waits |
| has fallen silent before `saving` | takes the ceilings back, and has the old ones |
| has called `saving`, or never calls `alive` | has the new ones. It calls `saving`, puts its file in place, finishes the reset, and says that earlier backups are void |

Safety does not rest on the 10 s. A command that was only paused fails at `saving`, with nothing replaced.
The last row also covers programs that use the two routes of 0.6, and a reset that 0.6 left unfinished. The gateway checks after pinning its checkpoint that no reset began meanwhile.

## Cost

One log entry every 2 s during a superseding backup. The first backup after a kill takes 10 s longer. A program that downloads backups by HTTP learns from a header that it has a reset to finish.

One that ignored the header got a file with the new ceilings, and went on trusting its earlier ones. So such a download is now refused, unless the call shows by that header that it will finish the reset. Finishing it at the gateway would void the earlier backups with nobody told. A file with the old ceilings would be older, in serials, than the one that the killed command may have saved. The cost is that `--supersede` by the command of 0.6 fails at a gateway of 0.7, since its download looks like any other.

## Checks

`KilledSupersedeIT` has each row on a real gateway. It replaces the expected failure in `CeilingsTest`, whose commands were the same as those of a living `--supersede`, since the waiting is the route's work. The simulation's operator takes every other caller for silent, so it draws the race often.

An independent check killed or paused the command at eight moments, took an ordinary backup each time, and restored the files that held. Serials rose each time.
