# Encoding deltas against what the receiver holds

## The problem

The conjunction backlog is 3 million edits in 653,743 serials, and every serial must travel. As IXFR
through zstd -19 it takes 39.9 MB, which is 160 s at 2 Mbit/s. The target is 18.5 MB with all
headers and repair, which leaves about 14 MB for the edits. Most of an IXFR is owner names, and the
receiver already holds nine in ten of them.

## Options

Sizes are from `ledger.EncodingSizes`, which also decodes everything and compares heads.

| how a held name is written | backlog, MB |
|---|---|
| IXFR through zstd -19 | 39.89 |
| our columns, with the name spelled out | 24.90 |
| our columns, with 24 bits of the name's hash and a rank (chosen) | 12.79 |
| a number given to each name when it is made | not built |

The second row was a trial that replaced the two `reference` methods of the script writer and reader.

Numbering names would take 21 bits rather than 24, about 0.6 MB on paper. It was not built, as both
sides would need a table from number to name, and every full copy would have to carry the numbers.
The hash needs nothing stored: the zone table is already indexed by it. When several held names share
the 24 bits, a rank among them follows, so a collision costs a few bits and is never an error.

The sender cannot look at the state that a transaction started from, since its zone has moved on by
the time that the link opens. So the script is written at commit, when that state is at hand, and kept
in the history beside the plain delta. Sending is then only sorting fields into columns and
compressing them. A replica writes the same script as it applies, which lets it serve the feed onward
cut at other places. The cost is history of about 80 bytes an edit before the store compresses it.

## Segment size

A segment holds the receiver's state loop while it is applied, and tickets wait behind it.

| history in a segment | backlog, MB |
|---|---|
| 160 kB | 13.58 |
| 640 kB | 12.79 |
| 5 MB | 12.35 |

Small segments cost little, because nearly all the gain comes from the receiver's state and not from
the compressor's window.

## Other shapes

Written after the encoding, and not used to tune it. Zone names and framing are not counted in ours.

| shape | deltas, MB | IXFR through zstd -19 | first copy, MB | AXFR through zstd -19 |
|---|---|---|---|---|
| conjunction | 12.79 | 39.89 | 22.07 | 30.76 |
| 40,000 small zones | 0.81 | 2.70 | 8.42 | 1.74 |
| 2 million one-edit serials | 9.51 | 22.85 | 0.34 | 0.50 |
| one transaction of 2.4 million edits | 0.81; 0.95 [in pieces](large-transactions.md) | 15.20 | 0.26 | 2.79 |
| random keys in TXT | 16.65 | 27.69 | 3.37 | 3.40 |

## What went wrong

- Copies of tiny zones are five times AXFR when each is packed alone: there is nothing to compress in
  ten records, and each part repeats its SOA. They must be compressed together.
- The first interface encoded one zone a call. For the same reason it could not have served 40,000
  zones, and it became one call for a whole letter.
- We guessed about 1 µs an edit for applying. The first measurement was 3.5 µs (10.6 s in all), most
  of it cache misses in the table and repacking its shards. [Applying a backlog](applying-a-backlog.md)
  goes on from there.

## The digest is not a signature

A zone's digest is the sum of its records' SHA-256 hashes, so that a change updates it in proportion
to itself. Sums of 256 bits can be forged by someone who may choose many records. A lattice hash that
resists this needs about 2 kB of state for each zone and each record's hash, which 40,000 zones and
3 million edits cannot afford. So the digest only catches accidents. Deltas are authenticated by the
hash chain, and copies as `docs/design/feeds.md` describes.
