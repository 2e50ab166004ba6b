/// Tickets: the durable promise that a miss will be answered, and the inboxes where answers go.
///
/// # What clients see
///
/// - If the name arrives during a lookup, and the requester's last ticket for it is answered
///   already, the lookup gives the answer. Should the gateway not show the name yet, it refuses
///   (503, or EDE 14).
///
/// The *requester* is the client's address, so hosts behind one resolver or NAT share an inbox.
/// Over HTTP, a client can have its own by sending a long random secret in the header `Requester`,
/// with both lookups and inbox calls; only its hash is stored. A client with a link-local address
/// must send one to read an inbox, unless the island is one gateway on one link, since another
/// link's host may have that address too. A requester whose answers have all been dropped is
/// forgotten once it has been idle for 180 to 360 days. Its inbox then goes on from the `after` of
/// its next reader, so a client that kept its place sees no gap or repeat.
///
/// - `confirm=true`: A denial is confirmed only by a request that left after the ticket was issued,
///   once the replica has reached the serial of its reply. If a request for the name was under way
///   already, the island asks again when that is answered. It does the same for a pending ticket
///   whose lookup is repeated, but only once, so that a host that polls is answered. For a DS set,
///   that is the replica of the zone above. If the reply is from another zone than the one that
///   denies the name here, as after a new delegation or the removal of a zone, the island asks
///   again each round trip until it has caught up. If the origin refuses the name, the ticket reads
///   `refused` in place of the denial here.
/// - The name that was asked for is no longer held, as after `unsubscribe` or `names drop`, or
///   while a new full copy is older than what was shown: An older answer would break P2, so the
///   ticket gives 503. It keeps its place in the inbox. The island asks again unprompted. For a
///   resolver's name, an answer of over 30 days, or a ticket from before a `names drop`, it asks
///   when the ticket is read.
/// - The origin refuses to send that name again, as when it has grown past 512 KiB: Each read asks
///   once more. For 30 s after such a request is refused, the ticket reads `refused` at that
///   gateway. It has its records again once the name comes.
///
/// # Floods
///
/// Requesters take turns, here, at the origin and at relays. Each address's first pending name goes
/// before anyone's second and third, those before anyone's next four, and so on. A name moves up a
/// step each time that the tickets awaiting it double. Preloads, an address's names past its first
/// 256, and first verdicts of over 32 KiB go on a bulk channel that other requests and replies
/// overtake.
///
/// While others ask too, one address gets about 10,000 tickets a second from each node. Past 16,000
/// DNS misses in half a second, 99 in 100 of them are refused until it slows down; its lookups of
/// held names are still answered. A repeated question is answered from memory for up to 30 s, so
/// its `expected_at` may be that old. Tickets cost disk. Their filters take 2 to 5 bytes of memory
/// a ticket, up to about 140 MiB in all, and their caches up to about 70 MiB. Held names cost
/// memory like any others, absent ones too, which is why their number has a limit.
///
/// # Journals
///
/// A new ticket waits for no leader, no log and no zone work. Issuing needs durability but no
/// order, since every node derives the same ID from the requester and the question.
///
/// 1. If the ticket is already pending, that is the reply, and nothing is written.
/// 2. Otherwise the node sends a batch of misses, gathered for up to 12 ms, to every member. Each
///    syncs it to its *journal*. Once a majority have, the tickets are shown.
/// 3. Within 500 ms the node *folds* its batches into the log, which stores the tickets and
///    requests their names.
///
/// The journals keep a batch until a majority has applied its fold, since an entry that fails on
/// most members is skipped. Folding twice does no harm, so any node folds the batches of one that
/// is silent or stuck. A batch that no majority has synced within 100 ms is folded at once, which
/// makes it durable instead.
///
/// # What goes through the log
///
/// A ticket needs a leader, and waits behind zone work, in these cases:
///
/// - An earlier ticket for the question is answered and still kept, so the new one needs a numbered
///   ID.
/// - A lookup with `confirm=true` is repeated, since the log notes that the origin must be asked
///   again.
/// - A limit is near. Unfolded tickets may take half of the room that is left, so misses at several
///   nodes can pass the limit by that half at most.
/// - A disk is nearly full, or no era is open.
///
/// # Eras
///
/// The journals' members and the key of IDs are fixed for an *era*. A log entry closes it. Each
/// member then folds what it holds, and logs that it has. Once those members meet every majority,
/// all tickets that were shown are in the log, and the next era opens.
///
/// - Before a backup: the backup holds every ticket shown.
/// - Before a node with an empty or old disk is sent a checkpoint: no ticket counts on the copy
///   that it lost.
/// - Between changes of members: majorities are of the present members.
/// - At a new secret or a restore: later IDs have a new key.
/// - Before one of its tickets expires: the next ticket for that question has another ID.
/// - When a node is asked for a ticket that only others' journals can hold: the node finds it.
///
/// # Limits
///
/// A node has at most 32,768 tickets unfolded, and 8,192 of one address. Further misses wait. So
/// that it seldom comes to that, one fold takes up to 8,192, and a backlog from the link yields to
/// folds while any node has over 12,288. A start takes a missing or short file, a sound record
/// after an unsound one, or a gap among the needed records for damage, and the folder is then
/// untrusted.
///
/// So is an older copy of `tickets/`, or one that lacks its newest record, since a file outside
/// that folder notes each record's number. The note is synced before the record's tickets are
/// shown. A file is overwritten only once a synced record says that it is needed no more, so a torn
/// write never looks like damage. `salvage` folds the survivor's journal.
///
/// An island's only voter writes each record to `tickets-twin/` too. A start mends either folder
/// from the other, so only damage to both makes the data folder untrusted.
///
/// # Storage
///
/// A blackout can leave millions of tickets open. So a ticket has no row of its own in the store:
/// it is a record in an *indexed log*, whose rows each hold many records. They are ordinary rows,
/// so checkpoints, effects, digests and backups cover them.
///
/// - Waiting. A record is: a pending ticket. It is found by: the name that it awaits; the names
///   above that; its requester and question.
/// - Answered. A record is: an answered ticket. It is found by: its place in its inbox; its
///   requester and question.
/// - Outstanding, one for each origin. A record is: a name that is wanted. It is found by: that
///   name.
///
/// # A ticket's life
///
/// 1. **Issue.** When its journal is folded, the ticket is appended to the waiting log. A new name
///    is appended to the outstanding log, and to a queue of requests.
/// 2. **Request.** The name leaves the queue, and moves to the end of the outstanding log with the
///    time of sending.
/// 3. **Reply.** The name is removed from that log, and queued for a look at its tickets.
/// 4. **Answer.** One command appends the ticket to the answered log, and removes it from the
///    waiting log. For a large reply, that is mostly the command that took the reply in.
/// 5. **Expiry.** When room is short, answers of over 30 days are removed from the start of the
///    answered log. Any gateway may propose that command for its own disk, and all drop the same
///    answers.
///
/// A change to a whole zone or suffix may end any ticket below it. So a waiting ticket is *tagged*
/// with the names above the one that it awaits, down to six labels: one for `www.shop.earth` has
/// the tags `earth` and `shop.earth`. The island then reads only the pages that have the zone's
/// tag, a slice at a time. A zone under which nothing waits costs two searches.
///
/// If tickets wait under more than 64 of the changed zones, one pass over all waiting tickets
/// serves them all.
///
/// # Epochs
///
/// An inbox's reader sends back an *epoch*, which names a stretch of the answered log. An epoch
/// ends at each new leader and each step of a clock, since a rollback of all disks looks like one
/// of those. The next answer begins another, and its name is a hash of the time and the log's
/// position. The island stores where each epoch ended, and refuses a reader whose place lies past
/// the end of its epoch.
///
/// Half of a name is that of the last *landmark*, which a backup sets. If the island knows only
/// that half, it sends the reader back to the landmark. If it knows neither, it sends the reader to
/// the start.
///
/// # Counts
///
/// Each address has a count of its tickets, and each inbox a count of its answers. The last 65,536
/// changes of each kind are kept in a queue, 64 to a row. A count's own row is written only when
/// its newest change leaves that queue, so a host that keeps missing seldom costs a write of it.
package interisland.ticket;
