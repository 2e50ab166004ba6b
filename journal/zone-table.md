# The zone table

## The problem

Two million names in about 170 MiB, one or two cache misses a lookup, thousands of snapshots a second,
and snapshots that stay valid for as long as anyone holds them, with no call to release one. The last
point decides most: only the garbage collector knows when a snapshot is dead.

All figures are from one thread on a busy 32-core machine (load 14 to 36).

## Designs

Only the last was built. The others were set aside on reasoning, and have no numbers.

- **One table with version chains and free lists.** Least garbage, but unlinking a version while an old
  reader walks past it needs epochs, and the index must grow and delete under readers.
- **Change in place, with undo records on the heap.** A dead snapshot in the old generation would keep
  every later undo record alive.
- **Copy-on-write pages.** A page and a path are copied for each change when snapshots are frequent.
- **Small append-only shards, repacked when full.** Nothing is changed or freed inside a block, so readers
  need no protocol. Repacking is also how a shard grows, splits and is saved.

Result: 151 MiB, saved in 0.23 s and loaded in 0.13 s. With 20 million names: 1,512 MiB, 2.9 s and 0.8 s.
40,000 zones of three names: 12 MiB and 34 MiB of heap, built in 0.9 s with a snapshot after each.

## Spare room

Three rounds of 2 million rewrites of uniformly chosen names, each with a read and a snapshot:

| spare room | table | time a round |
|---|---|---|
| 1/4 | 167 MiB | 3.5–4.0 s |
| **1/8** | 151 MiB | 4.7–5.0 s |
| 1/16 | 142 MiB | 6.5–7.1 s |

## Freeing

A cleaner on each block would wait for an old-generation collection, as blocks live long. So the cleaner
is on the layout (the array of shards), which is replaced at every repacking and dies young, and blocks
count their layouts. That leaves the layout that was current through a quiet spell: it has been
promoted, and pins a whole old copy of the zone. The same rewrites, with a 1 GiB heap:

| | peak in round 1 | later peaks |
|---|---|---|
| wait for the collector | 418 MiB | 244 MiB |
| **ask for a collection when a quarter is garbage** | 212 MiB | 206 MiB |
| the same with a 128 MiB heap | 199 MiB | 163 MiB |

## Giving memory back (93e8788)

After a drain the regions held 226 MiB for about 160 MiB of shards: replaced shards go wherever there is a gap, and one live block keeps a
huge page resident. We had thought that moving them needed a new snapshot, which no log entry would have caused. It does not. A snapshot's
table can be swapped for one with the same entries, and the collector frees the old one as usual. So a calm table is copied shard by
shard into one stretch, and the regions then hold 164 to 166 MiB.

Releasing the gaps in small pages was not built: the kernel would gather them into huge pages again, unless we gave those up.

Since room can now be taken back, a shard that fills gets a third more in place of an eighth. That made the eighth of a calm table pointless, and a thirty-second (b6a3397) saves 16 MiB; an unthrottled drain
may cost the state loop 0.3 s more, which is within the noise. Room also differs by shard. Changes
fall evenly, so with equal room all 1,024 shards filled in the same few segments. Letting half of the tables be garbage before asking for a
collection was a mistake: a node peaked at 756 MiB, so it is a quarter again (d1db38a).

## Drafts in the table (c0fea43)

A draft used to be a map on the heap, copied into the table at its commit, so each name was found twice, with its cache misses. It now appends
to the table under the next version. Dropping a draft unlinks its entries by a scan of the shards that it touched, which only a
rejected letter or an abandoned upload needs.

## Two wrong guesses

Both are in 7345bf6 and were fixed in 8565ffa.

- **A slot that rises with the hash** made the search by tag a short scan. But a zone's names come out in
  hash order, so a copy fills one end of each index first and linear probing turns quadratic. Copying the
  full zone took 15.6 s. With the slot taken from the scrambled tag it takes 4.4 s.
- **Best fit for all blocks** left a freshly built 151 MiB zone with 254 MiB resident, as every huge page
  kept a live block. Lowest-address fit for large blocks, and tightening in address order, give 152 MiB
  (20 million names: 2,756 down to 1,822 MiB, with the 151 MiB source zone still held). Under steady rewriting
  it made no difference (172 MiB both ways).

## Huge pages and overlapped misses

Two runs side by side, in ns a query from bytes to bytes:

| | Zipf | Zipf, batch fetched first | uniform | uniform, batch fetched first |
|---|---|---|---|---|
| huge pages | 599 | 488 | 777 | 518 |
| small pages | 718 | 489 | 813 | 522 |

We expected more of huge pages: once a batch's misses overlap, their gain is lost in the noise. Fetching
first costs about 33 ns when everything is cached (224 against 257). Alias targets are not fetched ahead,
which may be part of the remaining gap; that was not measured.

## A query for a very large name

A lookup copied a name's whole entry and walked it to the type. For a DNS query, an entry over 8 KiB now gives an excerpt: the set asked for and
those that steer a lookup, each cut off once the reply must overflow. A mark every KiB, made at the first query, finds a type by bisection.
Marks at each set's start would cost half the entry's size for a name with many types, and a shared copy on the heap all of it. Neither was built.

A lone gateway's CPU, in percent of a core, under about 400 UDP queries a second, in three alternating runs of 4 s on a busy machine:

| query | before | after |
|---|---|---|
| a small name | 14, 17, 15 | 14, 14, 18 |
| 300,000 small records, their type | 14, 19, 18 | 12, 12, 15 |
| the same name, a later type | 42, 51, 49 | 10, 9, 12 |
| 15 MiB of TXT | 31, 40, 38 | 10, 10, 12 |

Another host's slowest lookup was 61 ms before and 35 ms after. The 0.5 s that set off this work did not recur on either build. In the first flood of a
name it rose, from 4 to 13 ms to 24 to 35, probably as the marks are made by cold code. HTTP lookups, and the glue of a referral, still read whole entries.
