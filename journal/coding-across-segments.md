# Coding across segments

## The problem

Catch-up took 56.3 s, and 50.1 s of that was the payload's 12.53 MB. The generator's entropy is 9.1 MB. [The first models](modelled-columns.md) began each segment from nothing,
and coded each column by itself.

## Options

**Larger segments** were not built. A megabyte would hold the state loop for half a second, or be of no use for an hour at 2.4 kbit/s.
**Trained tables** would only learn our own generator.
**The zone's history as the context** needs nothing stored, but the two ends discard history at different times.

**Series** were built. A segment is still applied on arrival, but its models go on from the segment before. The receiver stores the modelled part of each segment until the series ends.
So a gateway that has restarted, or has redone its leader's effects, reads those again and has the same models. The sender stores nothing but a checksum, with which the log refuses a segment whose predecessor was not committed.

## What each step gained

The figures are kB of payload. Every segment was decoded and compared. Seed 41 guided the work. The root zone is 21 versions of November 2016, and AdAway is its 377 versions.

| | backlog | real: root zone | real: AdAway | `keys` | `small-zones` | `block-list` | `hot-names` | `resigning` |
|---|---|---|---|---|---|---|---|---|
| before | 12,529 | 15,682 | 120 | 2,179 | 493 | 676 | 506 | 5,393 |
| new models, each segment alone (an early build) | 11,878 | | | | | | | |
| in series of 32 (`fa0c893a`) | 11,212 | | 94 | | 463 | 507 | 505 | |
| and one form for usual records, with short targets spelled | 10,921 | 15,656 | 94 | 1,975 | 366 | 507 | 504 | 5,392 |
| **and a bit for names that have just come** | 10,923 | 15,656 | 94 | | 345 | | | |
| the row before last, with each segment alone | 11,554 | 15,685 | 99 | 1,990 | 369 | 527 | 513 | 5,393 |

The root zone gains only 0.2%, since 98% of it is signatures. The same names in each version now cost almost nothing, but they were little before.

- **References.** Tags lie on shelves by how often they have come. A known tag is its shelf and its place, and a transaction's tags are coded as a set.
- **Shapes.** A name's counts and kinds are coded given its last ones.
- **Labels** are predicted from the three letters before, and from the sorted name before. This is AdAway's gain.
- **TXT.** A run of base64 or hex goes as its bits: 3,147 kB became 2,969.
- **One form for usual records.** An address's mask, a TXT's length and its flag mostly told the receiver a type that it knows. And a difference of two random subnets takes 3.7 bits, where their exclusive or takes 3.
  This is a new flag in the script, so stored history and copies read as before.
- **Short targets.** `www` costs less than a tag. On seed 777 at half the size, spelling up to 7, 10 and 14 bytes gave 5,236, 5,244 and 5,297 kB, against 5,260.

| segments in a series | 1 | 16 | **32** | 64 | 128 | 256 | all 477 |
|---|---|---|---|---|---|---|---|
| backlog, kB, on an early build | 11,878 | 11,296 | 11,219 | 11,166 | 11,115 | 11,061 | 11,009 |

Each doubling past 32 saves a quarter of a second, and doubles both the memory and what a returning gateway reads again.

## What it costs

- **Decoding** the backlog takes 0.53 to 0.59 s of CPU once compiled, against 0.31 to 0.33, on a crowded machine. That is 0.08 µs more for an edit. [The whole day's figures](catch-up-bytes.md) are beside the catch-up times.
- Encoding takes 2 s in place of 5, since zstd is now only a quick yardstick for the modelled columns.
- The receiver writes about 3 more bytes for an edit, and holds a few MB while a series is open. After a restart it reads up to 31 segments again, which is 40 ms by arithmetic once compiled.
- A series belongs to its subscribers. So it is used only if at most two others lack those transactions, and a feed has at most four open. A fleet shares lone segments as before.
- Of the shapes in `EncodingSizes`, `renumbering` grew from 0.90 to 0.92 MB. `leases` went from 9.09 to 8.02, `small-zones` from 0.74 to 0.71, and `keys` from 16.64 to 16.47. Their copies kept their sizes.

## Wrong guesses

- We expected references to gain 570 kB from an endless series, and they gained 280. Most names that come again had come only once, and choosing one of those costs 21 bits, against a tag's 24. Labels gained more than references did.
- A context of the whole word so far should have learnt the roles. It saved 1 kB, for 100 ms. A fourth letter of context made `block-list` worse.
- The first version took about three times as long to decode as the old models. Folding the escape into the same step and refilling three bytes at once gained little, since each symbol is one chain of dependent loads. Having fewer symbols did help: the usual form took out over a million masks.
- Shelves alone forget which names came lately, and one shape grew by 4% until that bit was added.

## What is left

By arithmetic, 0.5 MB is the three bits by which a tag is longer than the number of a name. Shorter tags would recover two thirds of that, but the receiver would hash two names for each reference.
About 0.4 MB is alias targets, which are among an organisation's few hosts; the receiver has no index by parent. The rest is what an adaptive model pays to learn what the entropy figure takes as given.
