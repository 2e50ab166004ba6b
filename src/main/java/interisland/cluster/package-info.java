/// One island's gateways: their log, its replicated state, and the read fence.
///
/// # Limits
///
/// - Members: 9.
/// - One command: 512 MiB, staged in parts; it delays only its own node's commands until it is
///   applied.
/// - One log entry: 512 commands or 256 KiB; 64 entries may be uncommitted.
/// - Commands waiting on a node: 100,000 or 576 MiB; more are refused.
/// - RocksDB's memory: 16 MiB of cache and 36 MiB of write buffers; a quarter of that on a small
///   machine.
package interisland.cluster;
