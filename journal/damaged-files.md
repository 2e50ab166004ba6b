# Damaged, old and full disks

## A mapped zone

A start mapped a large zone's file, checked it, and copied it into memory over the following seconds. A bit that changed in between was served.

| option | verdict |
|---|---|
| Check a shard at its first use | The page can still change after the check, or be read from the disk again. |
| Check it at every use | A shard has up to 240 KiB, and a lookup reads about a hundred bytes. |
| **Copy it at the start** | Chosen. It also removes the second kind of shard, and the work of moving it later. |

[The map had been chosen](returning.md) because fresh memory is slow on virtual machines. The load alone, in a new process on two cores of a busy machine, five runs each, in ms:

| names | mapped | copied |
|---|---|---|
| 2 million (111 MB) | 200, 190, 190, 179, 180 | 251, 526, 223, 225, 230 |
| 20 million (1.1 GB) | 363, 431, 414, 382, 351 | 2,468, 520, 490, 959, 551 |

The usual cost is 40 ms and 150 ms. We take the slow runs for memory that the host had not yet given to the machine.

An idle follower with 2 million names, on two cores, gave its first answer after 1.15, 1.20, 1.16, 1.53 and 1.21 s on 9793e0a, and after 1.29, 1.67, 1.39, 1.37 and 1.45 s on e41483b.
The later commit has many other changes too, and other tests were running.

Since the zones are in memory, a file that goes bad later can be written afresh, even on an island of one. So the check that followed a start now repeats, and tries that first.

## A damaged log

RocksDB's compaction met a bad block among entries that no start reads, and then refused all writes. The node took that for a failing disk, and opened the same files again for ever.

Fetching the peers' state would mend it, but not on an island of one, and the node has lost nothing that it needs. So after any failure it copies the entries after its checkpoint into a new store.
That also covers a sector that cannot be read at all. Only damage that comes back sends it to its peers.

## A damaged table of the state

Going back to the checkpoint already mended most of this, as the checkpoint is then checked against its manifest. Two gaps were left. Damage that a client's call met was reported to that client alone.
And a table that was damaged before its first checkpoint was listed with the checksum of its damaged bytes, so it passed every later check, and was sent to peers.

Each new table now has its blocks checked as it is sealed, which took 370 ms of CPU for 1.1 GB. RocksDB's Java interface has no such check for its files of large values. For those, the second failure sends the node to its peers.

We first meant to distrust the folder at the first sign of damage. But the members read the same rows at the same moment when they compare states, so two that had the same bad file would both have left.

## An older `tickets/`

The journal's records are numbered, so it is enough to note the newest number outside that folder. The log is the safest place, but belongs to another thread, and would have trailed by up to a second.
Syncing a note would double a ticket's wait for the disk. So the note is written after each record and not synced. A killed process loses nothing of it, and a power cut leaves it behind the journal, never ahead.
It also shows damage to the newest record, which used to pass for a torn write.

## A full disk

A nearly full leader made the whole island refuse writes. It now hands over, but only if a majority has room. Otherwise the new leader would fill the disk of a node that every commit needs.
The more frequent hand-overs showed a fault in MicroRaft, in 3 of 31,000 seeds: it lets the successor be removed meanwhile, and then throws. Changes of members now wait for a hand-over.

Deleting history gave no space back, because RocksDB compacts only as more is written. A compaction writes before it frees, and we found no safe estimate of how much: its input is mostly dead in just the case that matters.
So the node starts one, looks at the free space every 20 ms, and cancels if that runs low. In one trial a compaction of 2.8 s ended 25 ms after it was cancelled. Dropping whole files in a deleted range needs no space, but would
break the snapshots from which digests are made.

The first version worked only while the disk was nearly full. Its first pass freed the old log, which lifted the node 12 MiB over its reserve, and so the 671 MiB of history that was dismissed next stayed.
It now goes on until twice the reserve is free. On a disk of 1,000 MiB, 243 MiB were free before the dismissal, and 949 MiB a few seconds after the first update went through.
