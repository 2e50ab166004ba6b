/// Bounds, in bytes, what buffers and queues may take of the heap.
///
/// # Senders without a key
///
/// What a sender without a key makes a node hold is counted in bytes. Past a limit, the address
/// that holds most loses a connection or an unfinished bundle.
///
/// - DNS and HTTP connections: as `serve.dns` and `serve.http` say.
/// - TCPCL and STCP sessions: a twenty-fourth of the heap.
/// - All of those together: three eighths of the heap; the port and kind that hold most make room.
/// - Fragments of unfinished bundles: 3 MiB.
/// - Link datagrams that wait to be read, from addresses that are no neighbour's: 2 MiB; more are
///   dropped.
package interisland.base.heap;
