# RocksDB or SQLite

The log needs synced appends. Tickets need random inserts into far more data than memory, and a copy for
each checkpoint that does not hold up the state loop. One run of each, side by side on a busy shared
machine; SQLite (sqlite-jdbc 3.50.3) in WAL mode with a 32 MB cache, unsynced for tickets. The trial
was a throw-away program, and no SQLite store was written.

| | RocksDB | SQLite |
|---|---|---|
| load the library and open two stores | 309 ms | 457 ms |
| synced append of 2 kB: p50, p99 | 0.30, 1.8 ms | 0.25, 2.1 ms |
| synced append of 256 KiB: p50, p99 | 0.96, 6.0 ms | 1.2, 13 ms |
| 3 million tickets (a read and two writes each) | 113,000/s | 46,000/s |
| 100 tickets: p99, slowest | 1.5, 26 ms | 5.8, 10 ms |
| resident memory of the process | 118 MiB | 151 MiB |
| a copy of 280 MB | 26 ms, 9 ms of it on the writer | not measured; it must read the whole file |

For the log they are equal. RocksDB wins on tickets, and above all on copies, since its tables are
shared by hard links. So it does both jobs.

RocksDB's own checkpoint call flushes the write buffer on the caller's thread. We keep the write-ahead
log even for the scratch store, buffered so that a write costs no system call, and copy a prefix of it in
the background instead.

Its default recovery drops all that follows a damaged record without a word, which for a Raft log is lost
acknowledgements. We use the mode that fails instead. A record torn by a power cut in such a way that its
checksum fails then counts as damage, and costs a transfer.

With ten million tickets in a three-node cluster, the two nodes that were not generating the load held
152 and 160 MiB, against 93 to 95 MiB empty, and a restart had joined after 1.4 s.
