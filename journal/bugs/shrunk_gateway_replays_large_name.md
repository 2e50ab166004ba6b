# A gateway with less memory ends at every start

**Mended** by [a borrowed heap](../large-names.md#a-heap-borrowed-from-the-disk). Script: `shrunk_gateway_replays_large_name`. It has no K id.

**How it shows.** A lone gateway of 2 GiB takes 15 MB of records at one name, and is killed or stopped at once. With 256 MiB it then ends with `OutOfMemoryError` at every start. Nothing is lost.

**Cause.** It applies the entry again, under the room that the island had then. Its heap is 89 MiB. The records are there as objects, packed edits, a script, a merged list and a table's entry, at 15 MB each. The step of history then takes 30 MB, twice.

| one run each | result |
|---|---|
| killed or stopped at once, started with 256 MiB | ends at every start |
| killed at once, started with 320, 384 or 512 MiB | serves |
| killed 1 s or 5 s after the update, started with 256 MiB | serves |
| after failed starts, run for 8 s with 2 GiB, then started with 256 MiB | serves, with the update |

**Options** that were not built.

| option | why not |
|---|---|
| Refuse or skip the entry in a small heap. | The update was confirmed, and gateways would differ. |
| Write a checkpoint after such an entry. | The schedule does that already, as the runs show. It cannot help a gateway that was down during the change, or one that is killed first. |
| Drop a copy or two. | That might pass this script. A replacement of the name is a step of 48 MiB, and short records take several times their size as objects. |
| Give every island the room of 256 MiB. | It lowers the stated limit of an update. |
| Stream one name's edits through the command, the ledger, history and effects. | This would mend it. It is a redesign of the path that every update takes, and 0.5 stores and sends a step whole. |
