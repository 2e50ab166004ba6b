# A gateway on a small machine

An idle lone gateway wrote 198 MB a day and woke 73 times a second. Knot wrote 35 MB with an update a minute, and woke 3.6 times. With 60,000 names and 50,000 updates on one core, a gateway peaked at 239 MiB, and Knot at 60.
All figures are single runs on a busy machine.

## Writes

The leader logged its clock every ten seconds, and each entry had the folder stamped again. A gateway with no peers now reports every five minutes, and before any command, so no command sees an old time. It wrote nothing in the two minutes measured.

A long gap between reports is taken for a resumed snapshot, and begins a new run of the timeline. The gateway therefore still looks twice a second, and its report says whether it watched the whole gap pass.
The cost is that a power cut can lose five minutes of elapsed time, in place of ten seconds.

## Wake-ups

| step | a second |
|---|---|
| before | 73 |
| the state loop's polls slow to 500 ms after 11 s with no command; Raft and the fence beat once a second with no peer | 40 |
| no refinement thread for G1 (20), idle locks sought every 10 s (4), and no look at links that do not exist | 26 |

The target of five times Knot's, about 18, is missed. An earlier count by thread had about ten in the compilers, and two to four each in the Raft, link, ticket and state loops.

G1's refinement thread refined 417 cards in a whole worst day at scale 0.1, all before one of 163 collections. So the pauses take on almost no work without it.

One task counted turns to time abandoned uploads, and its test failed once turns slowed. It now reads the clock.

Letting every loop rest for four seconds at a time gave 19 to 20 a second, from 31 on the same busy machine (`ad5d71ad`, `b60650fd`). It was taken out: it was safe only with no contact to wait for, and every site has one.
In the first three minutes nearly half of the wake-ups are the compilers', as the polls become warm.

**A site with a link gains little.** Heartbeats are logged every minute in each direction, and each wakes the polls for 11 s. Of 30 idle sites that held a zone and a fetched name, the median woke 55 times a second, 41 of them by its own waits, and wrote 153 MB a day.
That was one minute, soon after their start. [A longer look](idle-sites.md) corrects both figures.

## Memory

| step | peak, MiB |
|---|---|
| G1 | 239 |
| the serial collector, with a young generation of 8 MiB | 205 |
| no optimising compiler | 186 |
| a quarter of RocksDB's buffers | 180 |
| the start-up cache mapped without relocation (not taken) | 176 |
| no start-up cache | 158 to 166 |

At 5,000 lookups a second, a lookup cost 16.6 µs of CPU with these settings and 17.0 with G1 and both compilers. The highest rate was not compared.

**The wrong guess** was that the serial collector suits 512 MiB too. It fills the whole heap before its first full collection, so a `zone add` of 500,000 names peaked at 441 MiB, against 289 with G1. Only machines of 256 MiB or less get it, with a smaller heap.

That `zone add` still peaked at 279 MiB on such a machine, with a heap of 35% as with one of 50%. We blamed building the zone twice, but the two heaps were the same: Java raises a share of the memory to 125 MiB.
The collector's log showed the heap filling to 122 MiB, of which 16 to 23 were live. The launcher now gives the 35% as a size.

In three runs each, in turn, the peak went from 268, 269 and 268 MiB to 228, 229 and 233. A million names take 282, and the command itself takes 170.
The cost is that limits which follow the heap fall with it: changes that wait there whole get 22 MiB, where they had 31.

## Old garbage

Version 0.7 peaked at 191 to 195 MiB where 0.6 had 166, and so failed the check against three times Knot's 60. **We suspected the new warm-up, but a small site skips it.**
The JVM's own accounts put 19 MiB of the difference in the heap, of which only 2 were live. The collector's log showed no full collection at all: in JDK 25 the serial collector grows the heap to its limit first.
Updates now make 40% more garbage, as each notes its names for the judging of late changes, and about 4 MiB a second outlive the young generation. So 0.6 had passed only because the check ends after 50,000 updates.

| option | verdict |
|---|---|
| less garbage for an update | Not built. It would only put the same peak off. |
| a lower limit for the heap | No: the largest names and changes that a site takes follow that limit. |
| a full collection whenever the heap has grown by an eighth, above 30 MiB | Chosen. `HeapTrim` did that for G1 already. |

The peak is now 170 MiB. The price is a pause of about 60 ms every 2.5 s while 7,000 updates a second go on, on a busy core.
