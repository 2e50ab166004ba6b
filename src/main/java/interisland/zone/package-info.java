/// The zones that an island holds: versioned off-heap tables, their rules and their saved form.
///
/// # Zone tables
///
/// Each zone is a hash table outside the Java heap, split by the top bits of the name's hash into
/// shards of up to about 240 KiB. A shard of fewer than 16 names splits only once it holds 4 MiB
/// beside its largest. A shard is one block: an index, then entries, then spare room. An entry
/// holds one name and all its records. A lookup reads one slot and one entry, and looks at
/// ancestors only if the zone has cuts or wildcards.
///
/// - A change: appends an entry with a version number and a link to the old one.
/// - A snapshot: notes the version; its readers pass over newer entries.
/// - A draft: appends under the next version, which no snapshot has until the commit.
/// - A full shard: is copied without its replaced entries; older snapshots keep the old block.
/// - Sweeping: repacks a busy table's shards in the order of their addresses, to close the gaps.
/// - Tidying: repacks a table that is calm, once a quarter of it has been replaced.
/// - Freeing: is left to the garbage collector, which is called when old blocks pass 16 MiB or an
///   eighth of the tables.
///
/// A shard is stored as it lies in memory, so a start only copies each block and checks its
/// checksum. No file is mapped, because its bytes could change after they had been checked. A
/// returning node loads its zones in the background, and the changes that it has fetched meanwhile
/// wait outside the heap.
///
/// # Signed zones
///
/// A whole zone whose SOA is signed also has an ordered index, in which a lookup finds the NSEC or
/// NSEC3 record that covers a name. It is an immutable B+ tree on the heap, with a key for each
/// such record. The table's writer updates it with each entry, and a snapshot keeps its root. It is
/// never stored.
///
/// So the table is read once when a signed zone is loaded, or when a change first signs its SOA.
///
/// # Limits
///
/// - A snapshot that is held for long, as by a slow transfer, keeps at most one more copy of the
///   zones.
/// - Names come out in hash order. Shards shrink, but never merge.
/// - Anyone can choose names with one hash, since the formats fix it. So a shard with 256 full
///   slots in a row is indexed anew by SipHash, under a secret key. Such a shard cannot be split,
///   so its repacking pauses updates for longer.
package interisland.zone;
