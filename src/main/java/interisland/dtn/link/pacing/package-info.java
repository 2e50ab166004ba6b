/// How fast and how much may leave: rates, datagram sizes and daily caps.
///
/// # A link that differs from the plan
///
/// This needs no setting. It applies to a neighbour that is reached directly. **The plan's rate is
/// a ceiling.** If under four fifths of what leaves comes, for over a second, the sender tries the
/// rate that came. It keeps that rate only if the loss then falls, so random loss slows nothing. On
/// a long hop the loss must also return at the old rate, and a trial ends early if reports show
/// that the loss has ended by itself. So a fade slows nothing either.
///
/// A lower rate is doubted as time passes, and is forgotten after ten minutes and two round trips
/// with no flow. Meanwhile the sender tries higher rates, in steps and by the clock:
///
/// - Short. Test by the clock: whether four packets cross in the time of one. Pause before it: 15
///   s, doubling up to 16 minutes.
/// - Long. Test by the clock: 128 packets or 3 s at the plan's rate. Pause before it: a minute or a
///   round trip, growing fourfold up to 64 times that.
///
/// A short hop that has had no flow for ten minutes starts warily: after 32 packets or 0.2 s, it
/// slows until reports come. Each step takes a round trip, so correct the plan of a long hop.
/// `link-lossy` says when a backlog waits for a link with under half of its planned rate. **A path
/// may drop large datagrams,** as a tunnel does whose ICMP is filtered. When a large packet is lost
/// twice while the neighbour answers, bundles leave as fragments of at most 800 bytes, then 548,
/// then 256.
///
/// Halves cost 6% more. A padded probe finds when the path takes larger ones again. Meanwhile the
/// rate is found by asking the neighbour how many bytes have come. A neighbour whose plan has run
/// out can answer nothing, so half of the notices to a silent one leave in fragments of a size that
/// is drawn at random. **A contact may be too short for a full datagram.** If one would take over
/// three quarters of it, bundles leave as fragments that take half of it, of at least 256 bytes.
/// The rest of a bundle follows in the next contacts.
///
/// **Behind a NAT.** On a contact with up to 3 s of delay, a party that has sent nothing for 25 s
/// sends four zero bytes. If it has not heard its neighbour for 70 s, it probes every 15 s, which
/// also tells the neighbour a new address. From the second on, those probes go to every listed
/// gateway, since a NAT admits only those that were called.
///
/// So changes flow within 30 s of the end of a cut, or a minute at 2.4 kbit/s. A party sends
/// neither to a neighbour for which it lists no address.
///
/// # A daily cap
///
/// `max_bytes_per_day` on a contact limits what each side sends in any 24 hours, with 28 bytes of
/// IP and UDP headers for each datagram. It holds through restarts and changes of leader. All
/// capped contacts with one party share one count, and contacts with no cap are not counted.
///
/// - Requests, replies, their acknowledgements, reports, and a site's questions to its headquarters
///   with the news up to their answers: go first, and have the last quarter to themselves.
/// - Changes, copies of zones and news of the directory: wait once a full datagram would reach into
///   that quarter, under the alarm `link-capped`.
/// - Changes of names that are held on demand: wait at their origin then too, unless a miss's
///   answer waits behind them.
/// - What has to wait: takes an open way with no cap, if that delivers before the cap eases.
///   Multicast packets stay.
/// - A cap further on: is told back to each source whose packets meet it. A source sends at most a
///   sixteenth of it in changes of held names before that word can be back. While it binds, a
///   source sends bulk again only if later fragments have arrived.
/// - Spare repair: stops.
/// - Probes of a silent neighbour: come at pauses that double, up to a sixteenth of the cap.
/// - Heartbeats, if the cap is under 1.7 MB: thin out to a quarter of it. Keepalives stop, and a
///   lone packet gets two copies.
/// - A restart or a new leader: counts as 2.2 kB, or a 64th of the cap.
///
/// With `max_bytes_per_day = 16000`, an idle site takes about 4.5 kB a day in both directions
/// together, and a miss 1.2 kB. It hears each origin every few hours, so give its zones a staleness
/// bound of a day or more. A ticket's `expected_at` does not allow for caps. A clock that is set
/// forward ends the day early, and so does a restore or a relay's lost store. Over TCPCL a bundle
/// counts 59 bytes more (over STCP, 28), and one that arrives counts 122 (52) for its
/// acknowledgements. The connections' handshakes and keepalives are not counted.
///
/// # An idle link
///
/// A heartbeat that brings only a later time is a *pulse*: one datagram outside its channel's
/// order. Nothing repairs or acknowledges it, so a lost one ages a replica by a minute and holds up
/// nothing. A custodian holds only the latest pulse of each feed for each island. A pulse is read
/// in its place among the channel's messages, or not at all. Up to 16 wait for earlier messages.
///
/// Pulses are reported about once a minute, on a pulse that goes back if there is one. If that
/// report is overdue, the next pulse goes with copies. So an idle link that has died is found
/// silent after two round trips and two minutes. If more than two feeds cross between two islands,
/// each island's pulses take turns, one a minute. Names that are held on demand count as a feed.
///
/// So with five feeds each way, a zone's age reads up to five minutes too high. A feed waits at
/// most half an hour, or a quarter of the time that the hop has been idle. One with a staleness
/// bound under eight hours never waits, nor does a change.
package interisland.dtn.link.pacing;
