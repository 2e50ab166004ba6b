/// Which of an island's own suffixes are served, and which are published to other islands.
///
/// # Local zones
///
/// A local zone ends at any island's zone or suffix below it. Until the link has brought news of
/// those, and while the suffix above it is moving or closed, the names that it lacks miss. The
/// names that it has records for always answer. Its wildcards, DNAMEs and delegations answer for
/// the names below them once that first news has come. They go on answering if the suffix above is
/// later given to an island.
///
/// A local zone may have the name of another island's zone. It then *covers* that zone, and is
/// served in its place. Hosts never see that name's serial go back:
///
/// - The local zone starts above the last serial that this island showed.
/// - After `zone remove`, the other zone misses until its serial has passed the local one's, under
///   the alarm `older-serial`. `rewind` ends the wait.
/// - Covering drops the replica, so after `zone remove` its names must cross the link again.
///
/// An island cannot cover a zone that it passes on to others, or a replica that has forked. An
/// island behind it that subscribes later takes all of that origin's zones from the origin itself.
/// If a zone of the same name moves to the island, the local one is no longer served, and is kept
/// for export under `zone-moved`. The zone that has come goes on above its serial.
///
/// # When a suffix arrives closed
///
/// The new island publishes nothing under a suffix if it cannot be sure what was hidden there. It
/// raises `suffix-closed` in these cases:
///
/// - The suffix was closed at the old island, or was taken from an island that was removed.
/// - It was signed over by an island that had already given it away, and had forgotten that.
/// - The new island was ever restored, salvaged or rebuilt.
/// - It was formed from an export, and has not yet been sent the deed itself. The suffix then opens
///   unasked.
/// - It has no room for the patterns, or one of them would also hide a zone under another of its
///   suffixes.
/// - The deed would name more than about 50,000 zones. It then names none, so only the suffix
///   itself is awaited. Move such a suffix in parts.
///
/// # Zones that never leave the island
///
/// An own zone is in one of these states.
///
/// - Published. At its own island: served. In the zone list: listed. A request for one of its
///   names: answered. Ended by: `hide`.
/// - Hidden. At its own island: served. In the zone list: left out. A request for one of its names:
///   answered from the zone above. Ended by: `publish PATTERN`.
/// - Under a closed suffix. At its own island: served. In the zone list: left out; one empty mark
///   stands at the suffix. A request for one of its names: kept, with no reply. Ended by: `publish
///   SUFFIX`.
/// - Awaiting `resume`. At its own island: misses, takes no update, follows no primary. In the zone
///   list: the same as closed. A request for one of its names: the same as closed. Ended by:
///   `resume`.
///
/// The mark makes every name below it miss at other islands, so none is denied from a zone above. A
/// restored island sends no zone list at all before its first `resume`. A list with no zones would
/// invite other islands to adopt it and delete their copies.
///
/// # Hiding after a restore
///
/// When `hide` takes zones off the list, the origin tells its subscribers their numbers. Once it
/// has been restored, rebuilt or formed again, each subscriber names those zones to it before
/// opening a session. The origin hides each one that went after its backup and has not been
/// published since the restore, and logs that. If they are too many for patterns, it closes their
/// suffix, and sends no list until that is opened.
///
/// A zone that is hidden during a recovery is named by its number in the backup. A subscriber also
/// asks about each zone that an adoption drops. Subscribers and witnesses also keep the origin's
/// hidden patterns, padded and sealed with its own key, and give them back with that report. That
/// covers patterns with `*`, and zones that never left. They can tell only that the origin hides
/// something, and when that changes.
///
/// The origin sends the patterns after each change of them or of its key, and to each island that
/// opens a session. It takes them back if they are later than its backup, and if it has the key
/// that sealed them. The origin publishes nothing until it has heard all its *witnesses*, or is
/// given `resume --no-wait`. They are the nearest islands by the plan, which at a headquarters are
/// all its sites.
///
/// A witness is heard once its statements are back and its report is complete. An island with
/// nothing to report is silent, so the origin asks each one about a session that never existed. The
/// denial follows the report on the same channel. Until then the origin only collects. It applies
/// the newest patterns that came back, and the reports that those do not outdate, so a later
/// `publish` beats an earlier `hide`. Any other island's report is applied as it comes. A report
/// can only hide.
@NullMarked
package interisland.origin.suffixes;

import org.jspecify.annotations.NullMarked;
