/// The receiving side of the feeds. It opens a session with the upstream, checks and applies the
/// messages that arrive, and reports what this island holds.
///
/// # Hubs
///
/// An island takes a feed from its *upstream*, the next island towards the origin by the plan's
/// typical latencies. Such a hub subscribes for all behind it, and serves them from its own
/// history. **It therefore holds whole every zone that an island behind it wants**, and needs the
/// memory for that. Subscribers that are due the same message share it.
///
/// Acknowledgements merge on the way back, and keep each island's name for `trace`. A silent island
/// delays nobody. A hub goes on holding the zones of an island that has changed to another
/// upstream, so that it skips no serial if that island returns. That ends when the island returns
/// without them or is removed. To end it sooner, and spare the hub's link, run `dismiss ISLAND` at
/// the hub.
///
/// `status --json` at the hub lists these islands as `departed`. `dismiss` also drops the feeds
/// that the island still takes from that hub. It subscribes to them afresh, and may skip serials if
/// it was behind. If a plan puts a hub behind an island that had left it, the two could hold a zone
/// for each other. So a pattern that the hub or one of its subscribers has too is no longer kept
/// for that island.
///
/// When an island changes its upstream, the old one keeps its history until the origin has said
/// that it keeps it by way of the new. The island asks its new upstream. Each hub passes the
/// question on once it holds the island's zones and has reported its place in them. A hub that is
/// restored, rebuilt or removed loses the history that it kept for the islands behind it. Its
/// upstream then keeps that history for each island that the hub reported, and for each that the
/// plan put behind it, since the hub may have just served a new subscriber.
///
/// It tells them so, and goes on until the island subscribes, is reported again or says that it
/// needs none. For an island that is gone, `dismiss` ends this. An island takes the feed from the
/// origin directly in three cases:
///
/// - The hub lacks the history, or sends something that does not verify. It is tried again after an
///   hour.
/// - The plan brings changes six hours later through the hub than by another way, as when the hub's
///   contacts have ended or it has a blackout. The island returns when the hub is at most an hour
///   later. A gap of less than a day is waited out if the hub has another like it within two days.
/// - The hub acknowledges nothing, and the plan has a way round it. The island waits for the
///   planned round trip and two more, but at least 30 minutes and at most six hours more. The
///   second half of that counts from a note in the log, so a step of the clocks cannot end it. It
///   returns when the hub acknowledges again.
///
/// The hub keeps the island's zones and history while it is out of reach.
///
/// # Spare copies
///
/// Only the origin can seal a full copy. So a hub keeps a sealed copy of each whole replica, with
/// the history since, and an island behind it can subscribe while the origin is out of reach. The
/// hub asks for a new copy once that history is 20 times the copy's size, which adds 5% to the
/// zone's traffic. It keeps none with `keep_copies = false`, or for a day after its disk was nearly
/// full.
package interisland.replication.feed.subscribe;
