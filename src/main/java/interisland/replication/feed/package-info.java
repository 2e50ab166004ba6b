/// Whole zones between islands: signed zone lists and heartbeats, full copies and transactions,
/// sent hop by hop along a tree that follows the contact plan. {@link
/// interisland.replication.feed.Feeds} is the entry point.
///
/// A copy that is older than what the island has already shown is *withheld*: lookups miss until
/// the zone has caught up. A restored hub keeps the zones that it held for others until it hears
/// their origin, because its own hosts may need them in a blackout. A restored island, or one that
/// finds that it was formed again, withholds each replica until it has caught up with a heartbeat
/// made after the restore. A round trip proves that, whatever the origin's clock says.
///
/// # A zone that stops
///
/// A segment carries the transactions of many zones, and cannot be applied in part. If one fails,
/// the subscriber opens a new session with the origin itself, and asks for each zone of that
/// segment in segments of its own. This shows which zone is at fault. When a zone's next
/// transaction has failed three times, the zone *stops*: the origin sends no more of it and keeps
/// its history, and the origin's other zones go on. The stopped zone is served as it is and ages,
/// here and at the islands behind this one.
///
/// The alarm `zone-stopped` gives the cause. The zone asks for that transaction again after ten
/// minutes, and the pause doubles after each failure, up to a day. A retry that fails holds up no
/// other zone. Once the cause is mended, for instance by an upgrade, the zone goes on from the same
/// serial with no order. `refill --retry ZONE` tries at once. `refill ZONE` takes a full copy
/// instead, and skips the serials in between.
///
/// A zone also stops if only a full copy can bring it on, and no order has made that gap. See
/// {@link interisland.replication.feed.subscribe.SkipGuard}.
///
/// # An origin that goes back
///
/// If all of an origin's disks go back to one moment without a restore, it forgets what it did
/// since and goes on from there. Its history then has two *branches*. Other islands may hold the
/// only copy of the lost one, so they must tell what the origin forgot from what it removed. The
/// origin makes its changes in *runs*. A run begins with the first change under a new leader or
/// after a step of a clock, with each addition of zones, and with each `hide` or `publish`.
///
/// Its *timeline* lists every run of the epoch with its first and last change. Each heartbeat signs
/// the whole timeline and carries only what is new, and every island that follows the feed keeps
/// all of it. Each segment, full copy and reply has a *stamp*, which names a run and a position in
/// it. A change that the origin has forgotten lies in no run, so any island can see that without
/// asking.
///
/// For example, Earth adds `old.earth.`, its disk is copied, and it adds `new.earth.`. It then goes
/// back to that copy and removes `old.earth.`. Its next list has neither zone. The timeline still
/// has the run that added `old.earth.`, so Luna drops that zone. It lacks the run that added
/// `new.earth.`, so Luna keeps that one.
///
/// - A zone has left the list, and the timeline has its addition.: It drops the zone.
/// - The same, but a whole replica has a change that the timeline lacks. That includes a zone that
///   has moved away.: It sets the zone aside under `forked-history`. Its names miss, and `zone
///   export` still gives it.
/// - A zone has left the list, and the timeline lacks its addition.: It keeps and serves the zone,
///   whole or partial, under `forked-history`. If the origin hides that name, a whole replica is
///   set aside and a partial one is dropped.
/// - The zone is still listed, with another hash chain.: It keeps and serves its replica, under
///   `forked-history`. A hub gives no copy of it.
/// - A full copy is of another branch than the replica or the fetched names.: It refuses the copy,
///   and does the same.
/// - A full copy is behind the fetched names, and no list has reached them yet.: It takes the copy,
///   and withholds it until it has caught up. If the names turn out to be of another branch, it
///   stays withheld, under `forked-history`.
/// - A zone that it no longer holds comes back on another branch.: It shows the zone unless its
///   serial is older than the last shown, or is the same with other records. Both raise
///   `older-serial`.
///
/// `adopt` ends each of these forks. Zones that the lost branch did not touch go on with no order.
/// The timeline of an island that was upgraded begins at its switch. A *prelude* lists the
/// additions before that, so a zone that was forgotten earlier is kept too. Changes from before the
/// switch have no stamps, so the converter notes the digest of each version that the origin still
/// has. A whole replica that the first list after the switch lacks is set aside, with no alarm,
/// while its origin is asked. It is dropped if the origin knows its version, and otherwise stays
/// under `forked-history`.
///
/// A segment has one stamp for all its zones. So a removed zone is also set aside if its last
/// change came in one segment with a lost change of another zone. A machine that resumes from a
/// snapshot of its memory begins no run until its clock steps. Only the hash chains show such a
/// fork, so an island that asks for a copy also has its upstream and the origin compare the chain
/// of the names that it holds.
///
/// A copy that is behind the names is shown only once it has passed through their version. A later
/// copy waits up to 5 s for the names to catch up, and is otherwise put off until its sender or the
/// origin says that it descends from them. The names are served meanwhile. If neither can,
/// `feed-stalled` is raised, and `refill ZONE` takes the copy.
///
/// Names that a copy replaces are kept as a discarded replica until the origin has compared them.
/// They are dropped if they are of its history, and raise `forked-history` if not. If the origin no
/// longer has the history to tell, they stay with no alarm.
///
/// # Order on the link
///
/// Messages are written only when the link can take them within seconds, from what is current then.
/// The zone list and its heartbeat go first, then *segments* of about 8,000 edits, and then full
/// copies. Zones take turns, and so do the pieces of a large transaction. The one nearest its end
/// gets eight turns to each other's one. So a list can drop a zone while the zone above is still
/// behind, which seams allow for.
///
/// Progress is in the log, so a new leader goes on from the same message. An origin encodes a
/// segment once for all subscribers. One that returns at its own serial gets a first segment that
/// ends where another subscriber's did, and shares the rest. If at most two other subscribers lack
/// them, a backlog's segments go in *series* of up to 32, which are 5% smaller. Each is coded with
/// what was learnt from those before it.
///
/// The receiver stores that, so any of its gateways can go on. A new leader at the sender begins a
/// new series.
///
/// # Where a cut ends
///
/// An island denies a name only if it knows that no zone lies between. Otherwise the name misses.
/// When a zone is merged, or a suffix comes back, the origin lists a *seam*: that name, and the
/// version of the zone above that took it over. At a replica from before that version, whole or
/// partial, the names at and below the seam miss. A zone keeps its last 16 seams.
///
/// Older and hidden ones fold into one at its apex. A replica behind that one answers the names
/// that it has. The rest miss, even those under a wildcard. A `hide` makes no seam if the zone
/// above denies the hidden apex. A forked replica counts as behind each seam that it had not
/// reached before it parted. Replies can overtake lists. So a zone that a reply has told of ends
/// only with a list that was made after that reply.
///
/// # Caveats
///
/// An origin may know that a zone lacks names: a primary's first copy has not come, or its version
/// was refused for its serial. It then lists a *caveat* at each such name. A restored headquarters
/// that publishes before its joins are back lists one at each apex. At and below a caveat, the zone
/// around it answers what it has, and any other name misses, even under a wildcard that lies above
/// the caveat. The origin and its hubs leave requests for those names unanswered until the caveat
/// ends. A refused version's new types get caveats too, by [interisland.zone.TypeMark].
///
/// A list travels ahead of its transactions. So a replica heeds a caveat that has ended until it
/// has caught up with that list. Caveats are not signed, and those of a hidden or closed zone stay
/// at home. An island of 0.6 ignores them, and passes none on.
///
/// # Age
///
/// While a subscriber's link is open, an origin commits a heartbeat every 60 s, or four times in
/// its shortest staleness bound if that is more often. A shortened bound causes one at once. A
/// heartbeat says that at time T each zone was at a given sequence, and names only the zones that
/// changed. One with no such news goes as a pulse, and may be lost.
///
/// A zone's age runs from the last heartbeat that it has caught up with. A partial replica's
/// replies count in the same way, and a zone that follows a primary ages from the primary's last
/// confirmation. T is by the origin's clock, so an island believes it only as far as a round trip
/// bears it out:
///
/// 1. Our packets carry our own time. The other island reads its *stopwatch* when one arrives.
/// 2. Each heartbeat or reply gives that time of ours, and how long the stopwatch has run since.
/// 3. So it was written no earlier than our time, plus our packet's light time, plus that wait. A
///    hub also says how old the heartbeat was when it passed it on.
/// 4. The age runs from that bound, unless T is earlier. It never runs from later than the plan let
///    the message leave.
///
/// For example, Tharsis sends at 12:00 over a light time of 20 minutes. Earth's heartbeat says that
/// the packet came 5 minutes before, so it was made at 12:25 or later. If it states 18:25 and is
/// then held up for six hours, the zone is six hours old. A packet that was sent before the
/// directory last changed counts with no light time, as others may already have had a shorter way
/// for it. If a round trip has been quicker than the plan allows, the light time counts for that
/// much less until the directory next changes. Waits at relays never count, so ages read too high
/// by the shortest that any of our packets had.
///
/// When our own clocks are set back, the bound goes back with them, and times that we sent before
/// count for nothing. The stopwatch never runs fast. It follows the leader's own timer, which
/// setting a clock does not move, and a new leader goes on from the last reading in the log. So it
/// loses the time that the island has no leader, and up to 10 s before that, or five minutes on an
/// idle island of one. Its zones then read too old by as much, until a heartbeat that follows the
/// next round trip.
///
/// A hub passes on about four unchanged heartbeats a minute to each subscriber, and its feeds take
/// turns. With 300 feeds an idle zone's age therefore reads up to 75 minutes too high. One hub adds
/// at most a sixteenth of the staleness bound, and a change never waits. On an idle link the feeds
/// take turns at one a minute, which can add half an hour.
///
/// # What is signed
///
/// The origin signs each heartbeat, with the hash of the whole zone list and of its timeline, and
/// each *seal*: a Merkle root over heads or full copies. The receiver works out heads and roots
/// from what it was sent, and commits only if the signature fits. A hub that passes on some of a
/// seal's zones adds the sibling hashes. A segment from the origin itself is already authenticated,
/// so an 8-byte check stands in for verifying its signature.
///
/// So a hub can read, delay or withhold a feed, misreport the acknowledgements of those behind it,
/// raise a false `forked-history`, and misstate how much an adoption loses. After an origin's
/// restore, any island can once make its serials leap further. It cannot alter or replay a feed,
/// make a zone look fresh, or speak for a zone under another island's suffix.
///
/// # Limits
///
/// - History: kept until every subscriber has it, and after a copy that is kept for new ones; then
///   a zone keeps its equal share of 128 MiB for IXFR, 16 MiB at most. A large zone keeps 64 bytes
///   a name if that is more.
/// - Patterns of an island: 1,000, and 1,000 hidden. A hub that gathers more for one origin takes
///   all its zones.
/// - Zones of an origin: 1,000,000.
/// - An origin's timeline: never cut within an epoch. A run takes about 12 bytes in a whole list,
///   and 150 bytes of memory at each island.
/// - One full copy, encoded: 8 GiB.
/// - Messages waiting for their other parts: 1 GiB for each origin.
/// - A table in a message, decompressed: 64 MiB.
/// - A segment: 40 MiB decompressed, and 48 MiB as transactions.
///
/// A zone list with more than about 4,000 new zones, or 20,000 changed ones, is checked and then
/// taken in slices of 1,024 zones, so that updates pass in between. That origin's feed waits
/// meanwhile. An origin sends the first parts of a full copy while it makes the rest. A subscriber
/// builds them in the background as they come, and shows nothing until it has checked the copy's
/// seal.
///
/// Parts that come through a hub are only stored until then, since nothing yet proves that they are
/// the origin's.
package interisland.replication.feed;
