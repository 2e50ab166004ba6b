# What ten times the size exposed

The run is `bench/ten-times`: 20 million names and 10 million tickets on four live nodes of five. Its
figures are in [earlier figures](earlier-figures.md#ten-times-the-size). The machine's load was 35 to 130, so bytes here mean more
than seconds. A rehearsal with 40,000 names and 70,000 tickets showed neither of the two faults.

## Checkpoints rewrote zones that had not changed

In a blackout only tickets change. But each checkpoint linked the store's tables and wrote all zones
afresh, 1.4 GB. It showed as a data folder that swung between 1.8 and 3.4 GB.

| build | written by one node |
|---|---|
| one file for all zones (f148708) | 24 GB before the fourth million tickets, 101 GB just past the ninth |
| a file for each large zone, linked while unchanged (6d22028) | 2.7 to 3.0 GB just past the second million; the zone files were still those of the founding |

| option | verdict |
|---|---|
| Link the one file while the snapshot is the same | Not built. Any local update or heartbeat would rewrite the 20 million remote names. |
| A file for each zone of 100,000 names or more | Chosen. Small zones stay together in one such file, so 40,000 of them are not 40,000 files. |
| Write only the shards that changed | Not built. It is what a large zone with a trickle of edits needs: that is still written whole. |

The file's name comes from its contents, and only the version that was saved or loaded knows it. So a
checkpoint that failed, or one fetched from a peer, cannot lend the wrong version. The simulation's zones
are too small to take this path; `LargeZoneFilesTest` and real backups, restores and fetches did.

## The heap grew around nothing

Resident memory went from 1.7 GB to between 4.3 and 5.1 GB over 10 million tickets, which should cost
none. A class histogram found about 12 MB live; one heap had 3.2 GB committed.

My first guess was the checkpoints, which made 70% of the garbage. That was half of it: without them
memory still reached 2.8 to 3.0 GB. The collector's log showed the rest. G1 added 2 MB every fourth young
collection and did not mark in the time watched. It shrinks only after marking, and its periodic
collection waits for a quiet minute. Two concurrent collections took one heap from 644 to 116 MB, with
pauses of at most 23 ms.

A lower, fixed threshold for marking was not tried, as a node that holds a large transaction would then
mark without end. Instead a node asks for a concurrent collection every 30 s while its heap is over
192 MiB (65cd071). Side by side, four minutes into answering the tickets:

| | committed heap |
|---|---|
| two nodes with it, started just before | 82 and 182 MiB |
| three without, which had also issued the tickets | 906 to 1,500 MiB |

The ages differ, so this is not a clean comparison, and the cost of its pauses to lookups is unmeasured.

## The leader outran its followers

The first run's answering looked merely slow: 9,500 tickets a second, and 0.2 s for each fetch. In a second run we asked
every node. After ten minutes the leader had 5.9 million tickets open and the followers 6.7 to 7.3 million, and an inbox
call failed after 10 s on all five. Raft commits an entry once it is stored, and a slice is a few bytes that cost 20 ms to
apply. So the leader, which paced itself by its own state loop, left any slower node behind without limit. Its own reads
failed too, presumably because the fence needs a majority to have built the view.

| option | verdict |
|---|---|
| Peers report what they have applied, and long work waits for a majority | Not built: the fence already carries such reports. |
| Wait on the fence between slices | Alone it says nothing, as a slice changes no zone and made no view. |
| Each slice makes a view, and every sixteenth waits on the fence for the view sixteen before | Chosen, on top of the next. A majority is then at most 32 slices behind, however slow. |
| The leader rests as long as each slice took (`85a2952`) | Chosen first, and kept, as it leaves the loop to misses. It allows followers of only half its speed. 603,000 names went from 48 to 56 s. |
| The rest goes on, for up to 100 ms, until every live node has built the slice before last (`78daa8b`) | Chosen for a slow minority. The fence's own wait would not do: it gives up on a peer after 250 ms, and one that is slower than the leader never returns. |

We thought that was all, and a tenth of the size passed. At the full size an inbox call timed out again, within two minutes of the
link's opening. We did not catch the nodes' positions then, but only the tickets were paced, and not the 2 million requests and replies before them.

| option | verdict |
|---|---|
| Pace the requests alone | Not built. With minutes of light time all have left before the first reply, and those then come at the link's rate. |
| Park long replies, and pace them and full requests like tickets | Chosen (`eeb8280`). A parked letter costs one write. The next full run had no timeout. |

The simulation cannot show this fault, since applying takes no time there.

## Left as found

- Requests and replies each take about 40 bytes of link a name, as [names cross uncompressed](tickets.md#answering).
- A returning node fetches the whole checkpoint, though it already has the same file of 1.4 GB.

## The whole day on one machine

`bench/ten-times-day --seed 41 --link-rate 4e6 --load-only` ran once at full size, on 2f267f0e with the ration of 2070ce4a. The link had twice the usual rate, so that the run took twelve minutes.
One process would need about half an hour to write the workload, so it is now ten slices. The first scenario had a second of light both ways, which answered tickets in the drain; the way back now has Mars's delay.

| | 9793e0a, separate machines | target | measured |
|---|---|---|---|
| 200,000 lookups a second | collapsed | passes | **no verdict:** 3.2% late in the worst 10 s, and the generator fell behind |
| a killed gateway answers from its own table, s | 16 | 5 | 4.8 |
| an empty disk, s | 91 | 1.6, which is 1.5 times a local copy of the zones | **12.3** |
| disk for an edit, bytes | 950 to 1,360 | 277 | **508** |
| peak MiB | 2,600 to 3,000 | 2,200 | **2,750 to 2,900** |

No answer was wrong and no serial older. The host withheld 573 s of CPU. The twelve worst seconds all came over a minute after the disk was emptied, and none in the kill, the return or the refill. A survivor used 1.45 of its four cores.
Tickets were checked only at a tenth and at twice the customer's size. Since the day has not passed, it was not taken to separate machines.

The empty disk waited 2.5 s for the leader's checkpoint, copied it with all its history for 6.9 s, and loaded and redid for 2.0 s.
A return's time depends on how old the last checkpoint is, and this is one sample. Checkpoints come after at most 333 MB of effects, whatever the zones' size. Rarer ones would meet the target for the disk and miss that for the return, so we left them.

### Memory

One table of 20 million names, 1,356 MiB, took 9.8 million changes and two saves. The three designs ran side by side, three times.

| | peak MiB | between saves, first run | the writer's CPU, s |
|---|---|---|---|
| before | 2,215, 2,172, 2,142 | 1,960 to 2,220 | 24.2, 22.6, 22.1 |
| at most 64 MiB of retired blocks, and not an eighth of the table | 2,141, 2,074, 2,206 | | 23.6, 21.2, 23.4 |
| and half the room in a table this large (88ff41b0) | 2,136, 2,118, 2,131 | 1,840 to 2,110 | 24.7, 22.2, 24.0 |

So the usual size fell by up to 200 MiB, and the peak hardly at all: with less room more shards are replaced while a save holds the old ones. It was not measured on whole gateways.
About 300 MiB are gaps between blocks, inside huge pages. Letting a shard take any gap that is nearly large enough (a5238ddf) saved none of that.
