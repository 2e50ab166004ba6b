# One budget for the history that nobody waits for

## The problem

Each zone kept 16 MiB of acknowledged history for IXFR, however small it was. With 4,000 zones that is 64 GiB, reached by ordinary edits in time, at replicas too. A release also freed at most 2,048 blocks,
and the rest waited for the zone's next edit, which a full disk refuses.

## Options

| option | verdict |
|---|---|
| A total in bytes, and the oldest history goes first | It uses the budget best, but needs an order over all zones' blocks, and a write of the total at every commit. |
| A share for each zone that the island knows | A replica lists every zone of its origins, held or not, so a million listed zones would leave its own zone 134 bytes. |
| **A share for each zone that has history** | Chosen. The count changes only at a zone's first edit and its removal. |

The zones share 128 MiB. A large zone still keeps 64 bytes a name, which is where a whole transfer becomes as cheap. A zone is trimmed only when it is edited or acknowledged, so one that grew while there were few and then
fell idle keeps more than today's share. By calculation the worst such order of events gives 128 MiB × (1 + ln(zones / 8)), which is 1.2 GiB for 40,000 zones.

With 200 zones and 600 MB of history, the store levelled off at 114 MiB in one run.

A release past 2,048 blocks now finds its last block by bisection and deletes three ranges. Small releases still delete single keys, since one range deletion for every commit would slow RocksDB's reads.
