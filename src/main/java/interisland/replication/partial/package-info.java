/// Partial replicas: zones of another island that are held name by name. A miss subscribes to a
/// name at its origin, which replies with the name's verdict and then pushes every change to it.
///
/// # Requests and replies
///
/// A name is requested once, for all types and all hosts, and that subscribes the island to it. Up
/// to 1,000 requests share a message, and messages that are not full leave at least 250 ms apart.
/// The origin replies with the name's *verdict*: its records (or a wildcard's), its absence, or the
/// delegation or DNAME above it. It pushes the verdict whenever that changes, so a blackout's
/// changes to one name cross as one verdict.
///
/// All held names of a zone move from serial to serial together: changes are applied unseen until a
/// *seal* shows them. So a partial replica skips serials, and cannot be transferred. Its age runs
/// from the last message that left nothing untold. The origin sends a heartbeat each minute of a
/// contact, or sooner for a staleness bound under four minutes.
///
/// Over a round trip of ten minutes or more, changes that no host waits for go as the transport's
/// *upkeep*, unless some zone's bound is under eight hours. So do reports of which names are used.
///
/// # Names of signed zones
///
/// The verdict on a name in a signed zone carries its signatures, and the NSEC or NSEC3 records
/// that a query of any type could need. The zone's apex comes unasked in the same reply, with its
/// keys. So do each apex, cut and label between the name's zone, signed or not, and the highest
/// signed zone above it that has the same origin. The island also fetches those for a signed zone
/// that it holds whole, and keeps them when a zone turns partial. Keys of another origin cost a
/// round trip of their own.
///
/// The apex counts as a held name. It comes with each answer even if the origin takes the zone to
/// be held whole, since a miss can overtake an `unsubscribe`. It has the SOA's signatures, so it is
/// sent again with each serial. These names, and the targets of aliases, stay for as long as a held
/// name needs them, and are fetched again if they are dropped. An alias in one of the island's own
/// zones is followed while it is preloaded.
///
/// # Through a hub
///
/// Answers have the hub's serial and age. With `confirm=true` the hub asks the origin first. The
/// hub keeps each name for as long as an outpost holds it, even through `names drop`. `expected_at`
/// assumes the whole trip. An island has one *source* for all of an origin's names. When it changes
/// that, it asks for every held name again, and serves them meanwhile. It goes back to the origin
/// in these cases, and tries the hub again after an hour, or longer if that keeps failing:
///
/// - The hub is silent, and the plan has a way round it.
/// - Either island or the origin was restored, or a history has forked.
/// - The two disagree on whose a name is, as in a move.
/// - The hub has a local zone under the origin's suffixes, or has reached its limit of names.
///
/// If the way to the origin has a daily cap, an island turns to a hub only when no request is open,
/// and at least five days after its last change of source. Its first miss does not wait.
///
/// `lookup NAME --explain` and `misses.sources` in `status --json` name the source, and say why no
/// hub is asked. A hub must run 0.7. So must the origin, before an island that has asked it can
/// turn to a hub.
///
/// # Busy zones
///
/// One edit of a wildcard changes the verdict of every held name that it answers for, so a partial
/// replica can have more changes than the link or its island can take. The origin's work for an
/// edit is in proportion to those names, however many others are held.
///
/// - The zones that have changes take turns, so a busy zone delays another only by its share of the
///   link.
/// - Changes wait at the origin, where a name's later change replaces its earlier one. They are
///   held there while replies fill a narrower link further on, or while the island has not applied
///   the earlier ones within a round trip and two seconds and eight more replies have been sent.
///   Answers to requests and heartbeats still go.
/// - At every hop, a long run of replies shares the link with the deltas of whole zones.
/// - If a zone's changes outrun the link for four seconds and still go on, the origin *sweeps* it:
///   it sends all held names as they were at one serial, and seals that. It does so sooner once it
///   has sent more changes than the zone has held names. A miss in that zone is answered with the
///   seal of the sweep that is under way, or else of the next. A sweep takes on about as many new
///   names as the zone has held ones, so a larger backlog needs more sweeps.
///
/// # Checks and alarms
///
/// Each seal carries a digest of all the verdicts that the replica should hold. If the replica's
/// differs, or a reply cannot be read, the zone keeps its last serial and ages, and the origin
/// sends it afresh. Each reply also names the reply before it, so even a heartbeat shows that an
/// origin has gone back in time. The island then asks whether the version that it shows is in the
/// origin's history, and takes no seal until it knows. If the version is not there, the history has
/// *forked*: the zone is served as it is and ages until an operator runs `adopt`, and its new
/// misses stay pending. The same holds if that origin no longer keeps enough history to tell. This
/// island's own restore puts no origin under that suspicion. Verdicts on the bulk channel name the
/// reply before them too, and are asked for again if that is not the one which came here. No full
/// copy replaces the zone while the question is open, nor is one shown that is of another branch.
///
/// # Unused names
///
/// A name is dropped after 38 to 45 days without use, unless it was preloaded or a preloaded name
/// needs it. `keep_unused_days` lengthens that time. The name stays current until the origin
/// agrees. Answering a ticket counts as a use, so a name outlives its tickets. So does a lookup
/// while its zone is held whole, and the arrival of an alias that leads to it. A use takes back a
/// drop that is still waiting for the link. If the origin has been told already, the name is asked
/// for again at once, and may miss until that reply comes.
///
/// `interisland names list [NAME]` shows the names held at or below one, and `names drop NAME` lets
/// them go. With `--absent`, both choose only names that do not exist. They include the names that
/// are kept for a zone which is whole, or is gone. Those of a zone that is gone have the verdict
/// `unknown`. A `preload` takes back an earlier `names drop`. The keys of a signed zone stay if one
/// of its names is on its way, or over 100 of its origin's.
///
/// A name that was preloaded or held, and that no zone here holds now, is remembered until it is
/// dropped or has been unused for 45 days. The island asks for it unprompted, of whichever island
/// has it. After a refusal it asks again only when a zone above the name changes. A name that a
/// resolver has pushed out is not asked for again.
///
/// # Changes and restores
///
/// - The origin adds, replaces or removes a zone: Held names move to whichever zone now encloses
///   them. Their old zone answers meanwhile, as `StandIns` describes. Those of a whole zone need a
///   round trip.
/// - A partial zone becomes whole: Its names answer until the copy has caught up with them. The
///   subscription to each fetched name ends when the name next changes, and begins again if the
///   zone turns partial. A change of 32 KiB or more then comes only in the zone's delta, once the
///   origin knows that the zone is whole there.
/// - A whole zone becomes partial: The names that were fetched or preloaded, also those preloaded
///   while it was whole, and those to which held aliases lead or that validators need, keep their
///   answers and age, until the origin has confirmed their history and sent them again. Other names
///   miss. A zone with `forked-history` or `new-epoch` stays whole until the adoption.
/// - The origin is restored: Held names keep their old answers and grow stale, until an operator
///   adopts the new epoch.
/// - A zone moves to another island: Its names miss, and their tickets stay pending, until the new
///   origin has it. Names that were held, and those that tickets wait for, are then asked of that
///   island.
/// - This island is restored or salvaged: It keeps its held names, which miss until an operator
///   orders `serve-stale`, and are then marked stale. It asks for them all again, and each zone
///   moves to its origin's serial once all of its names have come. No ticket ID is issued twice. An
///   inbox goes on from the backup's last number, or from 1 after `form --rebuilt`. A reader that
///   was further gets 409 once, and then misses nothing.
package interisland.replication.partial;
