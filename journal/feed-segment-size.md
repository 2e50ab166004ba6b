# How large a feed's segment is

**Problem.** A receiver applies a segment as one command, and a miss's ticket waits behind it. The
budget is about 15 ms. Smaller segments compress worse and each pays for a signature.

**Method.** The conjunction backlog (653,743 transactions, 3 million edits, on 2 million names) between
two one-node islands in one thread, with the real ledger and tables, a store in memory, and stand-in
signatures of the real length. Bytes are the letters', before the post's framing. One run each, on a
32-core machine with a load of 17 to 24 from other work; the first two under a profiler.

| history bytes a segment | letters | bytes | median to apply | p99 | all applied |
|---|---|---|---|---|---|
| 160,000 | 1,386 | 13.73 MB | 5.9 ms | 30.6 ms | 10.0 s |
| **320,000** | 712 | 13.20 MB | 11.8 ms | 31.8 ms | 9.3 s |
| 640,000 (commit 0301698) | 355 | 12.83 MB | 27.7 ms | 58.7 ms | 9.9 s |

**Choice.** 320,000. The first guess was that 8,000 edits take 15 ms; they took nearly twice that. Halving
costs 2.9% in bytes. Halving again costs 4% more and did not move the p99. The total does not depend
on the size, so it is not the framing or the commands that take the time.

**Other shapes,** at 640,000, same method:

| traffic | letters | bytes | median to apply | longest |
|---|---|---|---|---|
| first copy of 2 million names | 187 | 21.3 MB | 13.1 ms | 842 ms |
| 50,000 zones, one empty transaction each (the cost of a zone) | 86 | 12 kB | 7.2 ms | 298 ms |
| 50,000 zones, one random name each | 93 | 682 kB | 8.0 ms | 215 ms |

A zone costs a quarter of a byte when its neighbours in the list change too, because zones go by number
and heads are recomputed, not sent. A copy's parts are added to a builder as they come, which leaves
only its last step long. That step, and a heartbeat that lists 50,000 changes, are still over budget.
