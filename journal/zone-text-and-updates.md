# Zone text and updates

## Why not dnsjava's master file reader

Reading its source (3.6) showed that it completes a relative `$ORIGIN` with the root, turns each byte into
a character and later encodes that again (which alters UTF-8 in TXT), does not take the origin from the
SOA, and includes only through `java.io.File`. The first two give a wrong zone without an error. So we
split entries and handle directives, and dnsjava reads names, TTLs and data. Its reader was not timed.
Ours loads 3.1 million records in 5.1 s, and parses a single record in 0.9 µs.

Tests found that dnsjava 3.7.1 prints TXT strings without quotes when it can, and IPv6 addresses in
full, so a record would not come back over HTTP as it was sent. It also folds
the case of SVCB targets in canonical form, which would break their signatures. More such faults led to [our own table](record-data.md).

## Lenient transactions

The ledger takes only exact deltas. Exactness at the HTTP interface would make a resend after a timeout
fail, just when the client cannot know what was saved. So `Change` works out the exact delta from loose
edits, for HTTP and RFC 2136 alike. They differ in one way: a clash with a CNAME is refused over HTTP,
where there is room to say why, and skipped in RFC 2136, which demands it.

## Batching

Requests share commands of about 96 KiB, two in the log at most. One client's long list goes a command at
a time, because a second in flight could be applied after the first was refused. On one thread with an
in-memory log and store, on a busy machine:

| work | time |
|---|---|
| the backlog: 653,743 transactions in 1,456 commands; the result equals the expected zone | 12.6–13.9 s, about 9 ms a command |
| 100,000 RFC 2136 updates, 200 at a time, one serial each | 0.6–0.9 s |
| one transaction of 2.4 million new names | 22–27 s, with about 1.5 GiB more heap |

The last held the state loop throughout. It now goes [in pieces](large-transactions.md).

## Many zones (ecfca65)

Bulk updates across 40,000 zones ran at 15,600 to 18,400 a second when one zone took 72,000 to 199,000. In one zone a command's
transactions share one commit; across zones each has its own. That commit wrote three keys and read two, which was 40% of the state loop.
Now a small block lies in its header and a history's extent stays in memory, so it writes one key. A command of 1,900 zones also
held the loop for about 65 ms, so each zone now counts as 100 bytes of a command.

What is left is spread thin: some 25 µs a transaction, mostly cache misses in the maps that the tables, the feed and the serial guard each keep by
zone. The collector takes as much again, since every zone's newest version outlives the young generation. Before the change, more free heap
(`-XX:MinHeapFreeRatio=60`, or `-Xms600m`) gave 19,400 to 22,300 a second. It was not adopted, as it costs memory.

A second profile found no part over a sixth of the loop: the store's write 11%, the shard's first read 10%, the feed's
bookkeeping about 14%, the new snapshot 8%. These were then tried on an idle guest, with the third and fourth passes of three labs
each, three labs running side by side. One zone took 123,000 to 180,000 a second.

| | thousands a second across zones |
|---|---|
| as it was (`1d5dc9a`) | 13 to 15 |
| the reply's serials gathered once, not after every command | 12 to 16. Kept, though it shows no gain |
| `-XX:MaxTenuringThreshold=1`, both builds | 14 to 18. Not adopted: it is within the spread, and its effect on lookups was not measured |
| `-XX:MaxGCPauseMillis=40`, both builds | 15 to 21. Not adopted: lookups would pay for it |

The gap is that between a commit for each transaction and one for 2,000. Closing it needs one record for each zone, shared by
the tables, the ledger, the feed and the guard, and kept off the heap. That was not built.

A third profile, at 10,000 to 13,000 a second on a busy machine, gave each update 90 µs. The state loop had 35 of them and the collector's threads 40 to 45, mostly
scanning old objects that point to new ones. The loop was idle for over half the time, since a list's next command may not leave until the last has succeeded. Sending it ahead
needs a new kind of command that depends on the last, which an old node could not apply, and was not built. The serial guard now skips plain commits, which were 8% of the loop (7a9e15e):
12,300 to 13,800 a second against 11,500 to 13,800, which is no clear gain. Cards of 128 bytes gave 9,900 to 12,200, and with marking from 80% of the heap 12,400 to 13,100. Neither was adopted.

`bench/peers` had reported 13,900 RFC 2136 updates a second on a busy machine. It also gave the origin's three nodes only the processors
that were left over, which can be a single one (0d835c1). The path needed no work of its own.
