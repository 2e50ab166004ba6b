# The gaps between a busy table's shards

## The problem

At ten times the size a gateway peaked at 2,380 to 2,580 MiB, against a target of 2,200. We read the `smaps` of three such gateways in a drain at 4 Mbit/s.

| MiB | calm | in the drain |
|---|---|---|
| shards in use | 1,490 | 1,600 |
| gaps between them, and shards that await the collector | 15 | **330 to 540** |
| heap | 40 | 115 to 170 |
| mapped files | 107 | 107 |
| malloc and compiled code | 50 | 70 to 100 |

A shard that fills up is copied into a larger block. It seldom fits the gap that another has left, and a huge page goes back to the system only once all its eleven blocks have gone.

## Closing the gaps

Each row replayed 420 MB of the day's real effects, a third of the drain, on one table of 20 million names. The machine was crowded, so the CPU is rough.

| design | gaps, MiB | shards repacked | verdict |
|---|---|---|---|
| before | 240 | 28,200 | |
| repack 32 neighbours together, if they have used 30% of their room (the commit "Try repacking neighbouring shards together") | 230 at the end, 120 at first | 54,300 | A busy name fills its shard early, and takes only half its group along. So the groups come apart. |
| 64 neighbours, at 50% | 180 | 42,500 | |
| 32, each right after the last | over 500 | | Every stretch that is too short is left, with a part of a page at each end. |
| **a sweep in the order of addresses, two shards for each that fills** | 54 | 39,900 | |
| four for each, and the same room for all | 54 | 35,300 | Equal room would make all shards fill at once again. |
| two, and half the room | 65 | 66,700 | It saves 85 MiB more, but twice as much awaits the collector. |

Not built: sizes in classes, which still need a cleaner whenever the shards outgrow a class; and giving gaps back in small pages, which breaks up the huge ones that lookups gain from.

We had taken a repacking to be dear, and so looked for a design that adds none. It takes about 45 µs. The sweep takes three shards for each, and only while gaps pass 24 MiB and a 32nd of the tables, so at the customer's size it seldom runs.

It first left out tables that are being loaded. But a load applies up to a quarter of the zone as changes, and left 160 to 200 MiB of gaps. With the sweep that is 90 to 110, for 5 to 13% more CPU in user mode.

## The first seconds

With the sweep, gateways stayed under 2,100 MiB in a drain that was under way. One that began on calm tables still took them to 2,370, 2,650 and 2,815, on cores that four gateways shared.
Calm shards had 1.5 to 4.5% of room, so all 1,400 MiB were replaced within about eight seconds, and each second of the collector's delay kept 170 MiB.

The calm shards of a table of over about 800 MB now have from 1 to 13% of room, as busy ones have left at any moment. So a drain replaces them at its steady rate from the start. That costs 50 MiB while the table is calm.
The same trial then peaked at 2,220 to 2,260. [A whole day](ten-times-apart.md#on-one-idle-machine) still misses the target, by what lies outside the tables.

## What is left

Whatever holds an old version keeps every shard that is replaced meanwhile. The audit waits out a drain, but one that has just begun when a drain starts goes on, and may still add several hundred MiB.
