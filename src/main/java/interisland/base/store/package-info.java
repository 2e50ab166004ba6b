/// Ordered maps of bytes in a node's data folder.
///
/// # An indexed log
///
/// - Records lie 64 to a *page*, which is written once. Removing a record sets a bit, and the page
///   is deleted with its last record.
/// - The newest *segment*, of up to 32,768 records, is indexed in memory. After a start, its pages
///   are read again when it is first searched.
/// - A full segment gets a *run* of the index: an entry of 6 bytes for each hash, in buckets of
///   about 1.5 KiB. A tag has one entry for each page.
/// - Eight runs are merged into one of the next tier, up to runs of 16 million records. Adding
///   records drives the merging, so all members merge alike. A run is deleted with its last record.
/// - Bloom filters rule most runs out without a read. They take 1.25 to 2.5 bytes of memory for
///   each hash, outside the Java heap. The largest runs have none, so a log of tickets keeps at
///   most about 55 MiB of filters.
/// - A search that the filters rule out takes no lock. So a new miss does not wait for the state
///   loop, which on a busy gateway may itself be waiting for a processor.
/// - A page that is read tells where its 64 records are. Replies come in about the order of their
///   requests, so most need no read of the index.
///
/// # Rows
///
/// A key is the log's prefix, a kind, and the fields below. Rows that are written once are in the
/// filed table of the same number, which is 128 higher. Runs of tiers 0 and 1 are soon merged, so
/// they are in the table that is 192 higher, whose values have files of their own.
///
/// - Plain. 0. how many records were ever added, and those after the last full page.
/// - Plain. Kind: 1. Key: `u64` page. Value: a bit for each removed record.
/// - Plain. Kind: 2. Key: `u64` block of 4,096 records. Value: how many of its records are left.
/// - Plain. 3. for each tier, the finished runs, and the groups written of the next.
/// - Filed. Kind: 0. Key: `u64` page. Value: for each record its length, a count of its hashes, 5
///   bytes of each, and its bytes.
/// - Filed. Kind: 1 + tier. Key: `u64` run, 0, `u32` bucket. Value: entries of 48 bits: those of a
///   hash's top 40 that the bucket does not give, and a place within the run.
/// - Filed. Kind: 1 + tier. Key: `u64` run, 1, `u32` group. Value: the filter of eight buckets,
///   which also says which hashes occur twice.
package interisland.base.store;
