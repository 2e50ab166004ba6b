# Moving whole zones with fewer passes

## The problem

[The first profiles](whole-zones.md) left a signed zone at 6 to 13 times Knot's time, and a copy or a re-signing at nine times its size in disk writes.
Three jobs had not been touched: a set that grows a record at a time, listing one held name, and dropping them all.

**An AXFR in and a first copy still miss their targets for time, and `zone add`, an AXFR out and a restore each missed theirs in one run. A re-signing writes a third as much, but is no quicker.**

## Before and after

dff1d2b4 and 2be8f7f6 ran in turn, three times each, on an idle 32-core machine. Six jobs ran at once, on four cores each.
The inputs of `bench/bulk --seed 907` are a registry's delegations with random names. Most profiles were of another zone, whose hosts count up. The first was of this kind, with another seed and size.

| large input, seconds | before | after | Knot, beside "after" |
|---|---|---|---|
| `zone add`, 1.5 million records | 20.6, 14.8, 16.1 | 5.7, 6.1, 7.6 | 1.8 |
| AXFR in | 13.9, 11.2, 12.4 | 4.8, 5.7, 6.3 | 1.2 to 1.4 |
| first copy | 21.7, 19.1, 19.7 | 8.6, 9.0, 10.0 | 1.2 to 1.4 |
| re-signing | 15.0, 13.4, 12.7 | 12.0, 14.4, 15.2 | 2.9 to 3.3 |
| restoring 100,000 zones | 19.9, 20.1, 21.4 | 13.2, 14.3, 14.9 | |
| a set grows to 10,000 | 72, 63, 67 | 38, 42, 45 | |
| listing one of a million | 3.1, 3.2, 3.5 | 0.35, 0.43, 0.50 | |
| dropping them all | 28.7, 29.7, 30.0 | 21.4, 24.2, 23.2 | |

| large input, MB written (median) | before | after |
|---|---|---|
| `zone add` | 644 | 335 |
| first copy: origin, subscriber | 1,059, 724 | 283, 445 |
| re-signing (Knot: 129) | 1,342 | 413 |
| the growing set | 1,937 | 112 |
| dropping: origin, holder | 1,216, 1,808 | 829, 1,011 |

At a tenth of the size the gains are smaller, as the compilers and the command's start are most of the time: `zone add` went from 3.3 s to 2.2, a first copy from 3.9 to 2.5, and a restore from 4.6 to 3.4.

In 5 of the 12 large runs of a signed zone, three old and two new, the closing comparison with Knot broke off, so those results were not checked.
The cut transfers were in Knot's order of names. Knot ends a connection whose reader pauses for half a second, and the benchmark now turns that off. One later run of both jobs was checked whole, and was right.

The targets, by the independent check's scripts:

| | target | before | after | where |
|---|---|---|---|---|
| `zone add`, times Knot's time | 4 | 9.3, 5.7, 6.0 | **4.3**, 3.5, 3.1 | the same runs |
| AXFR in | 4 | 4.5, 5.7, 5.4 | **5.0, 5.2, 6.5** | the same. Ours went from 6.1, 5.0 and 5.2 s to 3.8, 4.0 and 5.0. Knot's ran from 0.8 to 1.4 |
| first copy | 5 | 11.1, 13.6, 12.1 | **6.4, 7.9, 5.9** | the same |
| its writes, times the AXFR | 4 | 9.1 | 2.5 | the same |
| AXFR out, times Knot's CPU | 2 | 3.3, 3.0, 3.5 | **2.6, 2.5**, 1.7 | the same |
| the same, with longer messages | 2 | 2.4 | 1.4, 1.5, **2.1**, 1.2 | a busy machine, not in turn |
| a re-signing's writes | 3 | 8.4 | 2.7, 2.7 | a busy machine. On the larger input above it is **3.2** |
| restore, times `form` | 1.5 | 1.9 | 1.3, **1.9**, 1.4 | a busy machine, not in turn |

The script for changes to 600,000 held names, whose target is 2.5, gave **2.8** and 1.8 on the busy machine. It had given 1.8 before.

## What each change gained

These come from profiles and from watching the data folder's files, one run each on a busy machine, with 150,000 to 200,000 signed names. They were not timed in turn.

### Time

| cause | mend | seconds of CPU |
|---|---|---|
| zstd searched the names of every part at level 16 | An upload through the log uses level 1. A part for a link uses level 5 if it is mostly signatures, and otherwise 16 as before. | 2.0 to 0.2, and to 0.45 |
| an upload sorted all names, and looked each up again | It takes them shard by shard. | 0.2 to 0 |
| the command built the zone before it sent it | A file over 8 MiB is sent as it is read. It is built only to find the line of a fault. | 0.8 to 0, and its reading overlaps |
| one thread parsed a transfer and built it | `IncomingZone` builds one batch while the next is read. | 0.7 overlaps |
| a copy was made whole, then sent, then built | Parts leave as they are stored, and are built as they come. | 1.2 and 0.7 overlap |
| the index of a signed zone was sorted by comparisons | `ByteStrings` sorts four bytes at a time, as numbers. The digest runs beside it. | 0.40 to 0.25, and 0.25 overlaps |
| an AXFR out made objects for each record, and dnsjava set the key up for each message | `RecordBatch`, and our own chained signature | 0.36 to 0.25 for a million names |
| each message of 16 KB woke two threads | Messages grow to 64 KiB, unless owners beyond a pointer's reach have cost 1 KiB. | 0.25 to 0.21 |
| a restore built and hashed each zone twice | It copies the table, and swaps the SOA in the digest. | 1.9 to 1.6 times `form` |
| it visited each zone's serials twice, and searched for held names that the island did not have | One pass, and no search if none is held. | 1.6 to 1.3 times `form` |

### Bytes

| a re-signing, MB | log's write-ahead file | log's tables | history | its twin | zone | its twin | all |
|---|---|---|---|---|---|---|---|
| before | | | | | | | 602 |
| deletions logged as places; parts and history through zstd at level 1 | 22 | 82 | 61 | 61 | 40 | 40 | 313 |
| history at level 3; the log compacted at 16 tables; twins compressed | 22 | 20 | 43 | 43 | 40 | 23 | 194 |

The signatures alone are 19 MB new and 19 MB old, so these six places cannot come under 153.

History is compressed beneath the store's interface, where places already differ from node to node. Compressed bytes in the replicated state would make it depend on zstd's version.

Every table of the log spans all its keys, so each compaction writes all live entries again. Compacting less often **puts some of that off, beyond the measured job**.
A lone gateway now drops its entries at a checkpoint, so most of them die first. An island of three still keeps 128 MiB for its peers, and rewrites it.

A first copy's origin went from 501 MB to 241 once parts were filed, kept under one log entry each, and named in the sending command instead of carried again. Filing the messages' bodies, with the log's setting, gave 154, and giving them files of their own 136.

The growing set wrote its whole entry to the effects at each update. It now writes a patch. A patch keeps at least a 32nd of the entry, since redoing it copies the whole, and checkpoints fall due by the effects' size.

Held names were keyed with their first label first, so listing a subtree read every row. They are now keyed from the root down.

## One stored upload

A file, a primary's copy and another island's copy now share `StoredUpload` for storing and building, and `CommandSeries` for proposing.
Seven classes had looked like one idea, "a large thing in parts". They are three jobs, and each job is stored in one place.

| job | a part is | stored by | users |
|---|---|---|---|
| a whole zone | kept as it came, and judged with the last | `StoredUpload`, with `ZoneAssembly` | `Uploads`, `Copies`, a first copy in `FollowedZones` |
| a large transaction | checked and applied at once, and kept as history | the ledger's staged pieces | `Staging`, a large delta in `FollowedZones`, `FeedReceiver` |
| a feed's messages | parked until it is due | `Inbox` | |

A second reading asked whether the last two rows could use `StoredUpload` too. None of this was built, since each would change behaviour or add code.

- **`Staging`** stores no part, only who is sending and how far they are. An upload is used whole by its last command. For a transaction that is the design that
  [lost](large-transactions.md#three-designs), at 2.1 to 2.6 GiB against 641 to 671 MiB. Storing the parts as well as applying them would write each twice, and nothing would read the copy.
- **A primary's large delta** is the same case. It does not share `Staging` either. That has one slot for the island, holds back updates, and has its sender start over when it is overtaken.
  Deltas of many zones go side by side, and one that is overtaken is refused and fetched again. They share `PackedPart`, and with a feed's pieces `Ledger.draftForPart`.
- **`LargeUpload`** stores nothing: it is the sender. `CommandSeries` keeps three commands in flight and ignores their results. Here each result names the next part, which may be the first again.
- **`Inbox`** is two queues with no last part. It takes messages from the front while others arrive, and they are not parts of a zone. It would share one `put` and one `get`, and need a step in the converter for its keys.

A primary's copy of only one part still comes in one command, and is built without being stored.

## Wrong guesses, and what was not built

- **Compression hid work from the checkpoint schedule.** A transaction of 110 MB shrank to almost nothing, and brought on no checkpoint, though a start would have gone through all of it. A fault script found that by reaching no verdict. A compressed value now weighs half its plain length.
- **A compressed twin first had the name of 0.4's plain one,** so after the switch a useless twin could have counted. An independent reading found that. Its name now ends in `.zst`.
- **zstd's level 1** missed most repeated signatures in a piece of history.
- **Blob files for the log** would end its rewriting for every island. `salvage` would have to learn to read them, so it was not tried.
- **Reusing the zone that was built for checking,** on the node that took it, would save about 0.7 s. Only a lone gateway would gain, and a command's result would rest on more than the log. It was built [later](#one-building-and-no-turns).

## What it costs

- The parts of a signed copy are smaller and less tightly packed. What that adds on a link was not measured. Unsigned copies are as before.
- A secondary must read 64 KiB, not 16, within its time limit for one message. A transfer may be up to 6% longer.
- Each piece of a large transaction is compressed on the state loop. That was not timed on a drain.

## One building, and no turns

A timeline of each thread showed that the jobs ran as stages, one after another, and left most cores idle.

- **A lone gateway installs the zone that it checked.** It indexes and digests that while the parts go through the log. The result rests on the log after all, since each applied part's checksum must be that of a part which it made. Otherwise, as after a restart, it builds from the parts. With peers it builds as before, since its own time tells it how long they need.
- **A primary's large delta** is judged while it is cut, and each part is encoded while earlier ones are applied.

| 200,000 signed names, one run each on busy cores | before | after | Knot |
|---|---|---|---|
| `zone add`, s | 4.9 | 4.3 | 1.1 to 1.2 |
| AXFR in, s | 4.3 | 3.7 | 0.7 to 0.8 |
| its background threads' CPU, s | 3.3 | 2.6 | |
| re-signing, s | 10.5 | 8.4 | 2.2 to 2.7 |

**All three still miss three times Knot's time.** A fresh process spends 2.4 s of CPU compiling in each. In an AXFR, one thread builds for 1.7 s, and only then do the parts take 1.1 s through the log.
A re-signing takes 4.5 s on the state loop, and 36% of that keeps the index of expiry times. Keeping only the earliest would need a scan of the zone whenever a signer has renewed those, and was not built.

An independent check added odd zones to a lone gateway, two at once too, and had it replay its log: the exports were equal. Kills in a large IXFR left no mixed zone.

A re-signing wrote 3.7 times what Knot did, and 3.3 times before these changes and those to checkpoints, in one run each.

A restore of 100,000 zones took 1.9 times as long as `form`. It sorted them seven times, which was 16% of its samples. It now does so twice. A quarter of the rest reads the folder that it replaces.

## What is left

| job | where the time is |
|---|---|
| AXFR in | The zone is built to check it, and again from the log, one after the other. Logging parts as they arrive would overlap them, but a bad zone would then reach the log at every retry. A new process also spends 3 s of CPU compiling. |
| first copy | The origin's link thread takes about 70 µs for each packet of 1.3 kB. The index takes 0.5 s after the last. |
| re-signing | The transfer is read, judged, cut and applied in turn, and waits on the heap meanwhile. The collector is a quarter of its CPU, and the index of expiry times a third of the applying. |
| the growing set | Each edit still checks and copies all the name's records: 0.8 ms on average, of about 4 ms for one update after another. |
| AXFR out | A transfer takes 0.12 s. The script also counts the audit that a lone gateway makes after its start, 0.05 s for each. |
| restore | Every subject visits each zone, on one thread. No visit is over a tenth of the time. |
| dropping names | Each is a request, a reply and three reads of the store. A request to forget a whole subtree would need a change of the protocol. |

## No index of expiries, and fewer passes over a delta

These are from profiles and threads' timelines on busy cores, with 200,000 signed names. The table at the end has the idle machine's times.

| cause | mend | seconds of CPU |
|---|---|---|
| Each signed name had a key for its expiry, and a re-signing moved them all. | Only an alarm reads it. That now reads the shards that changed since its last look, in the background, and only for own zones. | the state loop, 6.0 to 3.9; building the index takes about half |
| A large delta was sorted, looked up and weighed record by record, and each record had its own copy of its name. | Name by name. The room for large names is not counted where the heap has no limit on them. | the background, 4.5 to 3.3 |
| Checking a record copied its names and its signature, two or three times on the way in. | It steps over them. | not timed alone |
| The first part waited while both background threads indexed and digested, and each later one for a turn on the state loop. | The two run one after the other, and a part is begun as the last one ends. | none. The first starts 0.6 s sooner; the rest was lost in the noise |

**The wrong guess** had been that only the earliest expiry could replace the index, at the price of a scan of the whole zone after each renewal. A shard's version already says whether it needs one.

| not built | why |
|---|---|
| Logging an AXFR's parts while it arrives | It would save about a second of three. Records that no TSIG has yet vouched for, and every retry of a bad zone, would reach the log. |
| Reading a transfer without dnsjava | A quarter of a second on a thread that waits for the builder anyway, and it needs a TSIG check of our own. |
| A write buffer of 32 MiB for the log | A re-signing writes 264 MB, 3.7 times Knot's. Of that, 65 MB are the log's tables and their twins, whose entries are dropped seconds later. Without them it would be 2.8 times, but every idle site would come to hold that memory twice. |

The rest of those bytes are the log's write-ahead files (44), history and its twin (84), and the zone and its twin (63).

### Dropping names

A profile of 300,000 names found half of the holder's state loop in one seek. Each step looked for the first pin from the top of the subtree, across the tombstones of all earlier steps, so the time grew with the square. The pins of a step now go as one range.
The order also logged each name and its zone in full, which a lone gateway writes more than four times. The names are now logged compressed, and [so is the store's write-ahead file](cheap-sites.md#the-write-ahead-file).

A hundred bytes a name is out of reach while each name is a request, a reply and a row at each end. One request for a subtree would have to respect the names that a hub keeps for others, the proofs of awaited names, and uses that take a drop back. It was not built.

### A restore

Its profile is still flat: reading the replaced folder 21%, renewing the serials and histories 30%, listing the zones 14%, and collections 9% of the time. Nothing was changed.

### On an idle machine

8884921d and b6567d98 ran in turn, three times each, with six jobs at once on four or eight cores each. The host starved the third run of 0.6.

| seconds, and times Knot's | target | 0.6 | now |
|---|---|---|---|
| `zone add` | 3 | 5.6, 5.3, 9.4 (3.7, 4.9, 5.0) | 4.0, 4.1, 3.7 (**3.8, 3.9, 3.1**) |
| AXFR in | 3 | 4.4, 4.4, 7.6 (3.2, 5.7, 5.1) | 3.3, 3.4, 3.2 (**3.8, 4.0, 4.2**) |
| re-signing | 3 | 6.8, 7.9, 12.9 (4.5, 4.0, 5.4) | 5.5, 4.6, 4.5 (**3.4**, 2.9, 2.8) |
| its writes, times Knot's | 3 | 2.7 | **3.6, 3.7, 3.6** |
| first copy | 5 | 5.3, 4.9, 8.5 (6.1, 6.4, 6.0) | 5.0, 5.1, 4.4 (**6.5, 5.9, 6.5**) |
| its writes, times the AXFR | 4 | 2.5 | 4.0, **4.1**, 4.0 |
| AXFR out, times Knot's CPU | 2 | 1.6, 1.7, 1.2 | 1.6 |
| restore, times `form` | 1.5 | 1.7, 2.1, not ended | **2.0**, 1.4, **1.9** |

A re-signing's added writes are [the log's twin](log-twin.md), and a first copy's probably are too. No thread of a first copy was over half busy on four cores, and what limits it on eight is not known.

The job that preloads 300,000 names and drops them ran out of its 72 s all three times, and on 0.6 once. Preloading is most of that job, and is probably what has slowed. On busy cores, one run each, this file's last changes took the drop from 30 s to 16, and its writes from 328 MB to 116 at the holder and from 199 to 141 at the origin. 0.6 took 10 s on the idle machine, and wrote 280 and 200 MB.

### An independent check

It read these changes and those of [the streams' rows](fleet-at-size.md#the-day-again-on-07), and found no fault. Three gateways that were upgraded from 0.6 dropped 6,000 of 6,600 pins while their leader was killed, and kept exactly the others. One expired signature among 60,000 raised the alarm in 4 s.
It noted that an origin which keeps re-signing a huge zone reads most of it again at each look. It also found that a start can write ten times a well-packed write-ahead file, which the reserve's margin covered.
