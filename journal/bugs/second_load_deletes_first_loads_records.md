# A plain load deleted another load's records

Script: `second_load_deletes_first_loads_records`. KL2. Found by the simulation, as seed 5108972, which was first taken for a fault of its check. The independent check of known bugs then showed it on processes.

**How it showed.** Two operators exported a zone at serial 2, added a host each, and loaded their files with serial 3. The second load deleted the first one's host.
In the seed, a zone was added again, an export of its earlier life brought an update's host, and the next file deleted it.

**Cause.** A base named only the last update, so no load made an export stale, and an equal serial passed. A load also ignored the updates that were folded into its file, though `zone add` did not.

**Fix.** An export's base is now its own version. The load's command carries its file's base, and `Provenance` keeps it.

- A zone with updates takes the base of its present version, or that of the file which was loaded last. After a forced load of any other file, it takes only the first.
- In any zone, an export may repeat a serial that a load made only if it is an export of that version. A file without a base is treated as before.
- An export whose serial lies outside the zone's present life counts as an update.

**Tests.** `KeptUpdatesIT`: `ofTwoExportsThatWereGivenOneSerialOnlyTheFirstIsLoaded`, `anExportIsStaleWhateverItsSerialOnceALaterOneOrAForcedFileIsLoaded` and `theUpdatesThatAnExportOfAnEarlierLifeBringsAreGuarded`.

**Cost.** Thirteen bytes in a load's command, and two fields in its row. More files are refused: an export is now stale once a later one has been loaded, and a zone without updates refuses a stale export at its own serial.
An export that 0.5.0 made after a load names the last update, so its serial must be raised once.

**What was left, until [a later fix](stale_export_deletes_later_loads_without_updates.md).** A second export of the same version, with a higher serial, is byte for byte the first file after a second edit, which must be taken. `aSecondExportOfOneVersionIsRefusedThoughItsSerialIsHigher` was expected to fail.
A zone that has never had an update still took any file with a higher serial, as promised. Three ways to tell the files apart were weighed, and not built:

| way | why not |
|---|---|
| a random mark in each export | Programs compare the exports of gateways line by line, and would find them different. |
| the file's path, sent by the command | A copy or a signed form of the same file would be refused. |
| refusing a file that takes back all of the last load | So does renaming the host that one has just added. |

## What an independent check then tried

An independent check exported and loaded zones under 0.5.0, switched, and went on with the same files. Editing one file again and again worked, and a zone with updates refused a stale export and a file without a base. In a zone without updates, a stale export with a higher serial still deleted two later loads, though the manual's table says that it is refused. Such a zone also refused an export at its own serial, which 0.5.0 took and the manual still promises.
[That is mended](stale_export_deletes_later_loads_without_updates.md), and the manual now says that such an export needs a newer serial.
