/// Messages between the nodes of one island, over mutual TLS.
///
/// # Peer connections
///
/// Peers use mutual TLS 1.3, with one Ed25519 key and a self-signed certificate for the island,
/// which never expires. You may supply certificates instead. A peer's must be the node's own, be
/// listed in `trusted`, or be signed by one that is listed. One that is only signed must also name
/// a gateway or a host of `[members]`, as its common name or as a DNS or IP alternative name.
/// Wildcards do not count.
///
/// A renewed certificate is taken on only after a trial handshake, and `certificate-expires` warns
/// 30 days before its end.
///
/// A peer whose port has been closed for two seconds is dialled once a second, and at once when any
/// member connects.
///
/// # Limits
///
/// - One peer message: 8 MiB.
/// - In the network for a peer within 8 ms: about 190 KB, beside tickets and a refill's chunks.
/// - Queued for one peer: 8 MiB or 4,096 messages; more are sent again later.
/// - Received from peers and not yet handled: 32 MiB.
/// - Inbound peer connections: 64, of which 16 in their handshake.
package interisland.cluster.peer;
