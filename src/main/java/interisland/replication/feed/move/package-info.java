/// The steps by which a suffix changes hands: one island signs it over, another takes it, and
/// alarms tell each operator what is due.
///
/// # A zone that moves
///
/// - Offer. Signed by: an authority. Says: a suffix, its next holder, and a *generation*, which is
///   the time of the order.
/// - Deed. Signed by: the holder. Says: the same, and the generation since which the new holder has
///   had the names. Its *papers* are padded, and sealed to the new holder.
///
/// Of two deeds for one suffix, the higher generation stands, and the longest suffix governs a
/// name. A suffix that was never offered has generation 0, and belongs to the party whose entry
/// lists it. Parties take a deed only for an offer, and only from an island that holds the suffix
/// or may have held it. So all still agree if an island whose disks went back signs twice.
///
/// The new holder believes papers only from the island that it knew as the holder, and otherwise
/// holds the suffix closed. An authority signs one itself only for the suffixes of an island that
/// was removed. The holder signs the newest offer, longer suffixes first, and *outdates* its zones
/// there in the same log entry. An outdated zone is neither served nor listed, and takes no
/// updates.
///
/// The papers give each zone's digest and ceiling, its staleness bound and refusal of updates, the
/// hidden patterns, and whether the suffix is closed. They replace any patterns that the new holder
/// had there before. An island that has the deed from an export waits for its papers, and then
/// compares them with the first version of each zone that it has added, also after a restore. So
/// does an island that is rebuilt from files, unless a file's serial is later than the papers'. A
/// zone that was added where the giver had removed one moves on past that one's serial, or waits
/// for its signer. A `zone add` that is under way when they come is refused.
///
/// Each zone that the papers name is *awaited* at the new holder until an operator adds it or gives
/// it up. Its names miss there. Unless it is hidden, the list has an empty mark for it, and
/// requests for its names wait. If the suffix moves on first, the next deed names the same version.
/// The island that adds that version sends a receipt to the one that keeps it, which then drops its
/// copy, even if the next deed has overtaken the receipt.
///
/// An outdated zone that its island does not remember signing over may have updates that no deed
/// names. Only `zone remove --force` drops it. Each zone list says which suffixes its origin holds,
/// since which generation, and which suffixes of other islands lie directly below them. Only the
/// changes to that travel. An island shows or denies a name only while that agrees with its own
/// directory.
///
/// Otherwise the name misses, whichever of the two is the older, and the island drops its replica.
/// A whole replica is only withheld until the old origin's list lacks it too, in case that origin
/// went back and has lost some of its changes. That list leaves together with the deed. If it does
/// not come, `feed-stalled` is raised, and the new origin's zone waits. `unsubscribe` and
/// `subscribe` then give the replica up. It tells its upstream not to send a zone that it cannot
/// take, so no other zone is held up.
///
/// While the old origin keeps its copy, it cannot pass the new zone on whole. Islands behind it
/// fetch that zone name by name until then.
///
/// # Its subscribers skip no serial
///
/// A move waits for no subscriber. Each catches up when its link allows:
///
/// 1. When the zone leaves the list, the old origin keeps its *tail*: the transactions that any
///    subscriber may lack. The list says where the tail ends.
/// 2. A subscriber that is behind withholds its replica, and asks that origin itself for the tail,
///    which costs a round trip. If the zone has left its next origin too, the tail ends by naming
///    that island, and the subscriber asks there.
/// 3. The papers name the zone's last sequence and its *followers*, the islands that held it whole.
///    The new origin goes on from that sequence. It keeps a copy of its first version, and the
///    history after it, until each follower has the zone. If that copy is missing, as after a key
///    is retired, the leader makes it by undoing the history.
/// 4. The subscriber *carries* its replica until that copy is in. It withholds it until the new
///    origin lists the zone, and then shows it at its true age. The copy has the same records, so
///    the history goes on, for `history` and IXFR too. If its hub has only a later copy, it goes to
///    the origin.
/// 5. If the zone has moved on meanwhile, the list's first version is later than the replica. The
///    subscriber then asks the islands in between for their tails. It drops the replica if none has
///    one, or if the zone is hidden or removed. A subscriber that is given the suffix keeps its
///    replica until the zone is added, since the suffix may move on instead.
///
/// A zone from a primary may change during the move. The new origin undoes the primary's IXFR on
/// its copy, and begins with the result if that has the papers' digest. It then takes each later
/// serial. An island that was ever restored may have shown those already, so it withholds the zone
/// from its hosts until it has the last. Subscribers catch up in the same way when a move is called
/// off, and when a zone is hidden and published again before a subscriber hears of it. While it is
/// hidden, no list is queued for a subscriber that lacks its tail and is overdue with
/// acknowledgements. Transactions that were made while it was hidden are never sent.
///
/// The old origin follows the new one's list. It sends no tail of a zone that is hidden or removed
/// there, and holds it back while the suffix is closed. Tails outlive a restore of the old origin,
/// which sends none until it has heard the holder's list again. A subscriber asks for its tail once
/// it has adopted the new epoch. A *strand* is a run of versions that were all published. It ends
/// when a zone is listed in another version than it left a list in, as after a change while it was
/// hidden. Papers and lists say where the present strand began. A tail is sent only while the
/// holder's list names its strand. Otherwise its subscribers skip to a fresh copy.
///
/// A zone that was added before its papers is renumbered when they come. Until then the suffix is
/// closed, and its island asks the giver for them once an hour. It is not signed over again unless
/// they are lost or of no use, or an operator opens it and adds or gives up its zone. A zone that
/// is listed ahead of its papers has sequences beyond all of the giver's.
///
/// A closed suffix only delays a zone's changes. Followers get them once it is opened, here or at a
/// later holder, unless the zone was hidden in between. A hub may have given the zone to an island
/// that it has yet to report. So one mark stands for all the others behind it, until the hub has
/// heard that the zone left, and has named those that it served.
///
/// An origin asks each of these islands once an hour whether it still needs what is kept. For one
/// that is gone, run `dismiss` at both origins. An authority that hears of a deed asks the old
/// origin whether any island needs its tails, and is told again when that changes. It removes that
/// origin only once none does. If the old origin is gone, the subscriber raises `feed-stalled`, and
/// `refill ZONE` gives the tail up.
///
/// # Other kinds of zone
///
/// - Hidden. At the new island: The deed carries the patterns, so the zone stays hidden whichever
///   file you add. `hide` is refused there until the deed has come. Other islands see only the
///   suffix.
/// - Signed. At the new island: Add its export as usual. After a restore of the new island, sign it
///   with the serial that the refusal names.
/// - From a primary. At the new island: `primary add`. The zone goes on from the deed's version
///   through each later serial, if the primary's IXFR reaches back that far. The hosts of an island
///   that was ever restored see the zone once the newest serial is in. Other records at the deed's
///   serial are refused, under `primary-behind`. At the old island: `primary remove --drop`.
/// - A catalog's member. At the new island: `primary add`, for the zone or its catalog, unless that
///   is followed already. At the old island: The copy goes by itself once the new island has its
///   version. If `zone-moved` stays, give `primary remove --drop`. The catalog may go on listing
///   the zone, under `catalog-member-ignored`.
/// - From a resolver. At the new island: `resolver add`. Its serial goes on from the old island's.
///   At the old island: `resolver remove`.
package interisland.replication.feed.move;
