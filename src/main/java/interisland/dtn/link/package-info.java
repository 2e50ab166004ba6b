/// Packets from one custodian to the next: routing by the contact plan, paced BPv7 bundles, erasure
/// coding, and selective repair. Start at {@link interisland.dtn.link.Link}.
///
/// Only an island's leader sends. It logs arriving messages whole, and reports their packets
/// durable once they are applied. It stores the body of an outgoing message once, under its digest,
/// until every addressee has acknowledged it. Each addressee costs two small rows. On the link of a
/// leaf, an island acknowledges a feed's message once it is whole, or each minute.
///
/// # Addresses
///
/// `[neighbours]` in a node's config says where each neighbour's datagrams go.
///
/// - A station. Datagrams reach: every gateway. When a receiving gateway dies: nothing is lost.
/// - The neighbour's gateways. Datagrams reach: the one last heard, or the next after a silence.
///   Probes try each in turn. When a receiving gateway dies: what was on its way is sent again, a
///   round trip later.
///
/// An authentic bundle from an unlisted address adds that address until a listed one is heard. So
/// an island can replace its gateways without an edit at its neighbours. That bundle may be a
/// recording, so probes still go to the address that last confirmed a packet. Once that address is
/// heard again, it gets everything too. On a link with no way back, nothing shows which gateways
/// live. A source takes the next address when it has to send again, at most once in a round trip.
///
/// A custodian that passes on others' packets sends each to two addresses, if it lists several, and
/// changes the second every 25 s. That halves the hop's rate, which a station avoids. Copies and
/// pulses go to an address that is drawn at random.
///
/// # Which gateway hears
///
/// Any gateway may hear for its island. A follower logs the packets that only it has had. It passes
/// reports and probes to the leader outside the log, and the leader skips those that it has had
/// itself. A neighbour may be silent only because the leader's own cable has failed. So if a
/// follower goes on hearing a silent neighbour for a round trip, and the leader hears nobody, that
/// follower takes the lead.
///
/// Otherwise the fault may be the link's. The lead then moves 20 s later, and each gateway tries
/// that again after pauses that double from an hour to a day. They are a sixteenth of that for a
/// neighbour that the leader does not hear. A leader that has heard nobody for a minute, and not
/// since it began to suspect itself, waits out no pause.
///
/// A new leader would lose a site behind a NAT for a while. So the leader first probes up to three
/// sound neighbours whose addresses it has learnt. If one answers, and the leader hears the silent
/// neighbour too, it keeps the lead. Followers that hear a silent neighbour probe it themselves, at
/// most once a minute and never under a cap. If only their probes are answered, the lead moves even
/// so.
///
/// # Bundles that are deleted
///
/// A bundle is deleted on arrival if it is malformed, fails a CRC or its tag, is past its hop
/// limit, is for another endpoint, or has a required block that is unknown here, such as BPSec's.
/// Three of them, each within ten minutes of the last, raise `bad-bundles` with the count and the
/// last reason. A lone bundle that names unknown keys is taken for damaged if its sender's last one
/// was sound.
///
/// A bundle past its lifetime is deleted too. But if a neighbour's bundles have all seemed expired
/// for 10 s, a clock is taken to be wrong, and they are read.
///
/// # Order and pace
///
/// Acknowledgements go first, then the channel `CONTROL`, the directory's notices, `REQUEST`,
/// `REPLY`, `DELTA` with `BULK`, and `COPY`. Every hop chooses again for each datagram, so a reply
/// overtakes a backlog at a relay too. Requests and replies may never end, so after 16 packets in a
/// row each leaves half of its bytes to what waits behind it. Sending keeps to the contact's rate,
/// or the real one, counting 28 bytes for IP and UDP, up to about 700 Mbit/s. Bulk traffic pauses
/// while a receiver is 16,384 packets behind.
///
/// # Failover and restore
///
/// The leader logs what it has sent twice a second. The next leader, or a restarted relay, sends
/// the rest and takes over the wait for reports. It also repairs what was in flight, but not
/// packets that may have been sealed with an earlier key, since it cannot make those bytes again. A
/// party with over 16 neighbours records a flight only once it has been out for 3 s, and a new
/// leader sends the younger ones again.
///
/// # Limits
///
/// - Packets in custody. Limit: 3 million (4 GB), half in one queue. Past it: packets stay with
///   their sender.
/// - Free disk at a relay. Limit: 256 MiB. Past it: the same, for flows of which it holds 4,096
///   packets. Under 128 MiB that is 32 packets, and under 32 MiB none.
/// - Packets at a gateway, not yet logged. Limit: 32,768 urgent and 32,768 bulk, each within a
///   sixteenth of the heap. Past it: the same.
/// - Unacknowledged fragments. Limit: 1 million a channel. Past it: no more messages are written.
/// - Fragments ahead of delivery. Limit: 2 million a channel. Past it: they are sent again.
/// - Messages awaiting shared payloads. Limit: 1,024 a channel. Past it: the same.
/// - Shared payloads ahead of their hash. Limit: 65,536 (85 MB). Past it: the same.
/// - Addressees of a multicast packet. Limit: 64. Past it: it is split.
/// - Custodians on a packet's way. Limit: 32. Past it: it is dropped, with an alarm.
/// - Memory for coding. Limit: an eighth of the heap for all neighbours, up to 192 MiB. Past it:
///   fewer packets are coded, and more are sent again.
/// - Spare repair for a neighbour. Limit: 4,000 a second, over 32,768 packets (45 MB). Past it: a
///   cut takes longer to make good.
///
/// # Two links
///
/// One link is used at a time: the fastest that is open and works, and a backup only if there is no
/// other. Each end probes the link in use every 10 s, which costs about 4 MB a day in all. A backup
/// is probed every ten minutes, or less often under a cap. If ten probes in a row are lost,
/// `link-down` is raised and the next link takes over. On a short link that takes 35 to 60 s, and
/// the way back about 10 s.
///
/// Upgrade both ends to 0.7 before you name the links. Links to an agent are not probed.
package interisland.dtn.link;
