# Zone text and updates

## Why not dnsjava's master file reader

Reading its source (3.6) showed that it completes a relative `$ORIGIN` with the root, turns each byte into
a character and later encodes that again (which alters UTF-8 in TXT), does not take the origin from the
SOA, and includes only through `java.io.File`. The first two give a wrong zone without an error. So we
split entries and handle directives, and dnsjava reads names, TTLs and data. Its reader was not timed.
Ours loads 3.1 million records in 5.1 s, and parses a single record in 0.9 µs.

Tests found that dnsjava 3.7.1 prints TXT strings without quotes when it can, and IPv6 addresses in
full, so a record would not come back over HTTP as it was sent; `DataText` prints those types. It also folds
the case of SVCB targets in canonical form, which would break their signatures.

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

The last holds the state loop throughout. Applying it in slices over a draft is the open remedy.
