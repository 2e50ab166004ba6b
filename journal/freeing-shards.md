# When replaced shards are freed

## The problem

A drain replaces full shards at 15 MB a second, and at 60 in its first seconds. An old one is freed once the collector finds every layout that lists it dead. Whenever 16 to 20 MiB wait, the tables ask for a marking of the whole heap.
That was about 4 points of a survivor's CPU: the marking itself, and a barrier that each compiled method passes again afterwards. The waiting shards and their gaps are also 60 MiB of the day's peak of 511.

## What we tried

**Our guess was that most markings were needless.** As much is replaced between two young collections as calls for a marking, and a busy layout dies young.
So a trial first brought on a young collection, by filling the young generation with garbage, and marked only for what outlived it (7ad1dd0f, taken out by e4f0a913).

| 25 s of a drain on a busy guest; two survivors | young pauses | markings | paused, ms | peak, MiB |
|---|---|---|---|---|
| marking alone | 68, 61 | 13, 11 | 349, 269 | 553, 527 |
| a young collection first | 73, 67 | 8, 9 | 292, 303 | 532, 538 |

A trace of the waiting bytes, ten times a second, showed why that gains so little. The young collections that come by themselves already free all that they can, and the pile then stays under its limit.
It grows only once a layout has been promoted, since one dead layout holds every shard of its time. The forced collection was then useless nearly every time, and put the marking off by 100 ms.
The layout from before the drain is always old. Later ones are promoted when the survivor space overflows, or when a slow state loop keeps one through two collections.

## What would reach 450 MiB

None of these would alone, and none was built.

| change | would save, MiB | price |
|---|---|---|
| from no room to a quarter in a calm table's shards, so that they do not all fill in the same three seconds | about 25 | 13 MiB more at all other times |
| half of RocksDB's buffers and cache | about 20 | more compaction, and more reads for tickets |
| no start-up cache, of which 70 MiB are resident | 8, by [an earlier trial](footprint.md) | slower starts and returns |
| counting references to views | about 25 | a miscount would be a wrong answer |
