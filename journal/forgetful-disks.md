# A node that has forgotten

## How it gets back

A node that lost acknowledged entries must not vote until it has them again.

| option | verdict |
|---|---|
| Ask a majority for their term and commit position, and catch up to that | Not enough. An acknowledgement that the node sent before it forgot may still be on its way, and commit a later entry than the one it catches up to. |
| Run Raft with its replies muted | The leader would never learn what to send it. |
| Run no Raft at all, and fetch a checkpoint past a new entry | Chosen. A majority commits that entry without the node, after all that the node ever acknowledged. A candidate that holds a forgotten vote lacks the entry, and cannot win. |

The same path serves empty, damaged and old folders, new members and backups. It always costs a whole
transfer: 8.2 s from start to joined with ten million tickets (a folder of 1.2 GB), while the others took
20,000 commands/s at p99 20 ms. One run, three processes of two cores on loopback.

## The evidence

We first planned a file identity and a count of starts, both taken at the start. Neither notices a copy
made during the same run: `rsync` skips a stamp file that has not changed, and a disk snapshot keeps its
inode and has the right count. So both now move on about once a second while the log grows (8322115).
The count rises only after a peer has heard the last value, or an old copy could restart its way past
what peers remember.

Nothing is moved aside until its replacement has been verified, and a failed write probe counts as a
failed disk, not a damaged folder. Otherwise one quota on all three nodes would discard the island.

## Planted faults

Each was run against the scenario tests and 300 random seeds.

| fault | seeds that failed | a scenario failed |
|---|---|---|
| the log is never synced | 246 | yes |
| a checkpoint's files are not synced | 232 | yes |
| batch numbers are not checked | 264 | yes |
| the checkpoint need not be fresh | 13 | yes |
| the stamp is not checked | 1 | yes |
| peers' counts are not checked | 0 | yes |
| a refused pre-vote's term is ignored | 0 | yes |

The stamp and the count cover for each other in nearly all random runs, which is why each has a
scenario of its own.
