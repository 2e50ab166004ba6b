/// DNS over UDP and TCP: from a client's message, through the read fence, to its reply.
///
/// # Search lists
///
/// A wildcard such as `*.apps.tharsis` would match `mail.earth.apps.tharsis` too. So after a name
/// has failed for a host, the gateway gives that host SERVFAIL for a longer name that begins with
/// it, if a wildcard or a fetched name would answer that. That lasts for 2 s. A host whose first
/// server is dead is slower, so within a minute the longer name also fails as many times as the
/// shorter did. This cannot help a host that tries its search domain first, as with `ndots:5`.
///
/// # Load
///
/// A worker takes one or two batches of queries from the shared UDP socket, and runs one round of
/// the read fence for them. A lone query is answered at once. Under a steady load, queries gather
/// for up to 4 ms. While two gateways are silent that is 1 ms, since a client may have tried both
/// first. Past saturation, a worker drops the queries that have waited over 12 ms, or less if
/// rounds are slow, and counts them as `shed` in the metrics. Otherwise clients would ask again,
/// and the doubled load would outlast its cause. A burst of up to 8,192 is normally answered whole.
///
/// In a rush, lookups and tickets get the processors first. Updates then give way for up to a
/// second, checkpoints for ten, and a backlog comes in more slowly. A node that is left behind puts
/// its state loop first too. That needs `LimitNICE=-10`, which the packaged service has. If a
/// gateway may use exactly as many processors as it has `workers`, each UDP worker keeps to one of
/// them.
///
/// # Limits
///
/// - UDP requests of over 2,048 bytes, such as large updates, that await their replies. Limit: 128.
///   Past it: more wait in the socket, which drops the excess.
/// - Queries waiting in a worker. Limit: 3,072, and the socket's buffer; when saturated, 1,536 and
///   about 1,400. Past it: dropped by the kernel.
/// - Misses waiting for a ticket. Limit: as many as got theirs in the last 100 ms, from 2,048 to
///   16,384, in equal shares by address; 2,048 from one address. Past it: `SERVFAIL` with the
///   reason.
/// - Misses from one address. Limit: 16,000 in half a second. Past it: 99 in 100 get `SERVFAIL`
///   with the reason.
/// - TCP connections. Limit: 2,048 of each kind; 256 from one address; 256 from all outsiders. Past
///   it: the idlest is closed.
/// - A client's silence, or its delay in taking a reply. Limit: 10 s. Past it: closed.
/// - Requests under way on a connection. Limit: 256, fewer if they are large. Past it: the node
///   stops reading.
/// - Unsent replies on a connection. Limit: 64 KiB. Past it: its lookups wait.
/// - TCP requests and unsent replies. Limit: 32 MiB for each kind of connection. Past it: the
///   address that holds most loses its largest connection.
/// - Lookups that wait for costly NSEC3 hashes: 32 iterations or more, or fewer with a long salt.
///   Limit: a wait of 2 s, or 30 s over TCP; 64 lookups for each MiB of heap, up to 65,536, and a
///   quarter of those from one address. Addresses take turns. Past it: `SERVFAIL` with the reason,
///   counted as `shed`.
/// - Such lookups over TCP or TLS, without TSIG. Limit: 128 from one address, and one more for each
///   connection. Past it: the connection's lookups wait.
/// - TCP lookups that a worker has passed to peers while the node is behind. Limit: 4,096, and 512
///   misses; fewer if they are large; half of either from one address. Past it: `REFUSED`.
///
/// Connections are of three kinds, each with its own limits: those that have shown a valid TSIG
/// key, the others from the lookup networks, and outsiders'. Those without a key also count towards
/// a share of the heap for all ports. While a kind has used half of its 32 MiB, each of its
/// connections may have only 16 requests under way, and 4 KiB unsent before its lookups wait.
package interisland.serve.dns;
