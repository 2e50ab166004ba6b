/// The erasure codes, and how much repair a hop gets.
///
/// # Loss
///
/// **Copies.** A packet is *lone* if fewer than four wait behind it and fewer than eight left in
/// the last 4 s. For a request or reply, bulk does not count. The same bundle leaves again after 1
/// s, and then at ages that grow by half, until it is reported. So a fade costs half as long again
/// as it lasts, or a second. That is 6 copies at 5 light seconds, and 19 at 22 light minutes. Only
/// time in contact counts.
///
/// - On the shortest hops, a copy leaves only when the report is late. A long hop sends the report
///   three times.
/// - Over a round trip of a minute or more, up to 32 packets that are sent again count as lone.
/// - An acknowledgement gets two copies, and a packet on a link with no way back gets four.
/// - After its first copy, a packet for which no host waits keeps to a 200th of the link. On a
///   short hop, a report that passes over it brings the next at once.
///
/// **Upkeep.** On a hop with a round trip of a minute or more, a packet of upkeep counts as lone,
/// up to 256 of them and a 200th of the link. Its copies leave after 1 s, and then at about a
/// twelfth, a third and three quarters of the round trip. Any other packet in its lane gives it the
/// usual copies. So nothing that a host awaits is slowed.
///
/// A link that loses a fixed count of datagrams, however far apart they are, can take every copy.
/// That costs a round trip or more. **A backlog** has no repair among its packets, so on a clean
/// link it ends as soon as it can.
///
/// - On a long hop, spare repair follows it. A loss holds up later messages until then. The repair
///   works forward from the start, so those are applied while the rest is repaired. After 90 s or
///   16,000 packets, and before a contact ends, the backlog pauses for the repair that it has
///   earned.
/// - On a short hop, a packet goes again as soon as a report shows that three later ones have come.
///
/// **Coding** covers requests and replies that are not lone. It also covers a backlog on a long hop
/// with a cap or a `spare_share` under 0.5, and on a short hop whose way back is closed or over 16
/// times thinner. A repair is the exclusive or of a random half of the last 4,096 packets, so about
/// n + 2 repairs restore any n of them. Each contact starts by assuming at least 5% loss, and then
/// follows the receiver's reports.
///
/// - Repairs for 100 packets. 0: 3. 1%: 10. 5%: 15. 10%: 21. 30%: 58.
///
/// When such traffic pauses or a long hop's contact is about to end, up to 512 more repairs follow,
/// most of all after a request or reply. They may take 6% of the traffic plus 0.2% of the link, or
/// 5% of the link for a request or reply. A short hop with little under way repairs mostly when a
/// report is late. A *deep* backlog earns no repair. That is a queue which a long hop will still be
/// sending after twice the wait for a report. Its losses are sent again before it ends, so it ends
/// sooner without repairs, though a message within it may wait for a round trip of that hop. Its
/// last part, and whatever overtakes it, are repaired as usual.
///
/// **Spare repair** is a code over all that is unconfirmed, so it makes good a cut of any length
/// with about as much as the cut took. Its rate is four times the unconfirmed packets, divided by
/// the time in contact since they left. A minute's backlog thus fills the link for three more, and
/// at Mars's delay is sent about 13 times over. An idle link of 9.6 kbit/s or more stays under 1%.
///
/// `spare_share` caps it to save power; with 0, a cut in a backlog costs a round trip. That limit
/// does not apply to copies. A receiver can use spare repair only while it remembers the packets
/// that it covers. It has an eighth of its heap for those of all neighbours, which is 4.5 to 9 MB
/// on a machine of 256 MiB. Older ones stay until the heap is needed for something else. A loss can
/// then cost a round trip.
///
/// **Selective repair** otherwise sends a packet again only when the plan says that its report
/// should be back, with a margin of about 5 s and 4% of the light time. Where the plan has no way
/// back, packets are sent once and left to their source. What leaves at the end of a contact may be
/// reported only in the next. If another way is open and quicker than that, it goes again by that
/// way, unless it is acknowledged within a round trip and 30 to 80 s, plus 4% of the light time. A
/// relay sees no acknowledgements, so it always does so.
///
/// **The source** waits until the packets have left it, and then for a planned round trip, with any
/// known detour, plus 28 to 90 s. An island that has not answered since is then sent one fragment
/// at a time, up to an hour apart, so that a relay does not fill with copies. If later fragments
/// have passed many earlier ones, it also waits until the slowest link on the way could have
/// carried those, since a message for several islands has a queue of its own. A clock that steps
/// forward shortens these waits for only a few packets, unless it steps five times within one.
package interisland.dtn.link.coding;
