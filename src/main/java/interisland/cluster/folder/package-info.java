/// A gateway's data folder and the checkpoints in it.
///
/// # Checkpoints
///
/// A checkpoint is the state at one log position. A node writes one in the background after 32 MiB
/// of log, or once the effects that a start would redo reach about 17 MB. It waits for more if its
/// small zones, which are written whole, are many. Members use different shares of these limits, so
/// they seldom write at once, and each spends at most a tenth of its time on it.
///
/// A zone of 100,000 names or more costs only what changed. It is cut into ranges, each with a
/// *base* and the changes since then. A checkpoint writes the changed entries, and renews the most
/// outdated bases while the changes pass a quarter of the zone. A start loads the ranges on all
/// cores. The log is cut only behind a durable checkpoint. About 128 MiB more is kept for a node
/// that comes back, and 1 GiB for one that is slow.
///
/// A checkpoint, and so a backup, counts only once it has been read back. Each new file must pass
/// its own checksums, and the copy of the store must open and end where the store did. On an island
/// of one or two members, whose peers cannot refill a node, a checkpoint also needs a second copy
/// of each file and of its manifest, the file's *twin*, since checkpoints share their large files.
/// A file's twin is compressed.
///
/// Without room for them it does not count, the log is not cut, and `checkpoint-failed` is raised.
/// The checkpoint before the newest is kept as a spare too, while the disk has room.
///
/// # The only voter's second copies
///
/// No peer has the latest entries of an island's only voter. So it writes its log twice, to `log/`
/// and `log-twin/`, and its ticket journal too. It syncs both copies side by side before it
/// acknowledges anything. It makes the twins at its first start, or as the other members leave, and
/// deletes them soon after a second member has joined.
///
/// A start, `vouch` and `salvage` take the log's twin if the first copy is damaged, older or
/// shorter. The twin must name a stamp that the folder still has, so an old one is never used. If
/// both copies are damaged, `salvage` takes each entry from the one that has it.
///
/// # Damaged files
///
/// Every stored byte has a checksum, which is checked when it is read. Lookups read the zones from
/// memory, so a file that goes bad later cannot change an answer. A node also reads its whole
/// checkpoint 10 s after a start, and then every ten minutes, or once an hour for each gigabyte if
/// that is longer. It does so at once when a backup meets damage, or a peer reports a bad copy.
///
/// If the last run ended before the first of those checks, or a read failed, a start checks
/// everything first.
///
/// - A zone's file, while the node runs: The node writes a new checkpoint from memory, as soon as
///   its island has a majority.
/// - The log or the ticket journal, on an island of one: Its twin takes its place, and a new twin
///   is made.
/// - Old entries of the log, which its checkpoint covers: The node copies the rest of the log into
///   new files. If they still lie in a write-ahead file, only an island of one does so, since votes
///   lie there too. A later entry must show that nothing after the checkpoint is lost.
/// - A file of the running store that no checkpoint has yet: The node goes back to its checkpoint,
///   and redoes what followed.
/// - A file of the checkpoint that has a twin: The twin takes its place.
/// - The checkpoint's manifest, on an island of one or two: Its twin takes its place. `salvage`
///   reads the twins too.
/// - A file that the newest checkpoint does not share with its spare: The node goes back to the
///   spare, and redoes what followed. After a failed write or read, the log reaches the spare only
///   from the next checkpoint on.
/// - Anything else, or the log or the store for a second time: The node fetches its peers' state.
///
/// A node that finds no leader to refill it reads a damaged folder again, at least once a minute,
/// in case the error has passed. Only the last case needs peers. With none, the operator salvages
/// the folder.
///
/// # A full disk
///
/// - Under 256 MiB plus twice the zones' size on disk, and on an island of one or two plus the size
///   of a checkpoint: The node refuses updates and new tickets, and cuts its log back to the last
///   checkpoint. If it leads, it hands over to a member with room. While no majority has room, all
///   nodes refuse.
/// - A write fails: The node leaves the log, and stays up for lookups. Once the others have gone on
///   without it, it passes UDP queries to them, refuses HTTP lookups and transfers, and fails
///   `/healthz`.
/// - Over 64 MiB again: It checks its folder and rejoins.
///
/// A node that starts must write before it answers. So a running gateway holds the room for that in
/// the file `reserve`: 3 MiB, two to four times its stores' write-ahead files, and the history
/// since its last checkpoint. A start that finds less than that free deletes the file. The gateway
/// makes it again, as far as that leaves 64 MiB. The file system must support `fallocate`.
///
/// RocksDB frees deleted rows only as more is written, and a nearly full node refuses writes. So
/// such a node compacts its store and its log by itself, writes a checkpoint so that the last one's
/// files can go, and deletes its old effects. It goes on until twice the reserve is free, spends at
/// most a tenth of the time on that, and gives up a compaction that would leave less than 32 MiB
/// and room for a checkpoint and its twins.
package interisland.cluster.folder;
