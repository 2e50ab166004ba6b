/// Applies committed entries to the state, and compares that state with the other members'.
///
/// # A command that fails
///
/// A node on which a command throws goes back to its checkpoint, replays up to that entry, and logs
/// its verdict. Lookups go on from the last view.
///
/// - If the entry failed on every member, or after 2 s on a majority, every node skips it. Waiting
///   commands fail as unavailable, and that kind of command is refused for nine times as long as
///   the failure cost.
/// - If a member applied it first, and says so in time, it stands. The others try again, and stop
///   if it fails again.
///
/// A node never both votes to skip an entry and helps to show it. It casts no vote once its floor
/// in the fence has reached the entry. After a vote it counts in no round whose view could hold the
/// entry, nor as having applied it, and it remembers each vote on its disk. A member is refilled
/// only from past the ruling on every vote. After a skip, that means every view from before the
/// deciding verdict. A node that had applied the entry shows nothing from that verdict on.
///
/// Showing and skipping each take a majority, so nothing that was shown is skipped without an
/// operator's order. A node promises nothing by an entry that it alone has applied. An update waits
/// at the fence, and a ticket until a majority says that it has applied the entry too. A node gives
/// up nothing that was in its log when it started, as it may have acknowledged it. For such an
/// entry, or one that exhausts the heap or never ends, the operator orders the skip. The later
/// commands of the same node then still apply, since they may have been acknowledged.
///
/// # Comparing states
///
/// All members should hold the same state at the same log position. A bug or bad memory could break
/// that in silence, so they check it while they run.
///
/// 1. The leader logs an entry that names one *slice* of the state. It does so every 5 s while the
///    log is busy, every 30 s while it is idle, and at once when a node has started.
/// 2. At that entry each node takes a snapshot, computes a digest of the slice in the background,
///    and sends it to the other members.
/// 3. Each node compares the digests for itself.
///
/// A slice holds every zone's head and serial, up to about 260,000 names as lookups would read
/// them, and up to 8,192 rows or 1 MiB of each table of the store. The next slice goes on from
/// there. So a zone whose history has forked shows in the next comparison, a wrong record among two
/// million names within eight, and a wrong row among ten million tickets within about 1,200.
///
/// The pauses grow, to ten minutes at most, if digests would take over 0.5% of one core while busy,
/// or 0.05% while idle.
///
/// - A majority agree, and this node differs.: It raises `astray` and refuses all lookups. Once a
///   majority runs without it, it sets its folder aside, fetches the others' state, and answers
///   again. A leader steps down.
/// - All of three or more members have spoken, their zones are equal, and no majority has the same
///   store.: Earlier versions that ran side by side can leave such differences. One member at a
///   time is refilled in the same way, until all are equal.
/// - Members differ, and there is no majority for any digest.: Nothing says who is right, so after
///   4 s they raise `members-differ`, and answer nothing from what differs. They compare the same
///   stretch of those parts until that is settled, as by a third member that returns, and go on
///   through the rest of the state.
///
/// A node that has taken the leader's effects or checkpoint has the leader's faults too. So it
/// counts as a *copy* in each slice of the zones, and in each table of the store, until all the
/// members, or two that are no copies, have agreed with it there. A majority prevails only if it
/// outnumbers the others without its copies. Where copies would decide about the zones, or too few
/// members have spoken, each member checks its whole zones against their own hashes, and one that
/// fails is `astray`.
///
/// Where votes cannot settle a difference in the store alone, each member goes back to its
/// checkpoint and applies the log again, while lookups go on. That mends a row that went wrong
/// after the checkpoint, and the member that had it raises `astray`. A member whose zones pass
/// their own check does the same for them, if no peer has failed that check 4 s later.
///
/// A leader that is in a dispute gives no effects, so a returning member applies the log itself and
/// can settle it.
///
/// - The zones: It refuses all lookups, transfers and tickets, and acknowledges no update.
/// - Tickets: It refuses misses, tickets and inboxes.
/// - The zones' history: It answers an IXFR with the whole zone.
///
/// That ends when each member that differed agrees, is outvoted, is `astray`, has been emptied or
/// has been removed. It is not enough to stop it, since it may be the one that is right. A member's
/// greetings name the parts that it doubts, and their slice. One that is added, refilled or
/// restarted refuses those parts too, until a comparison confirms its state or the doubt ends.
///
/// Members can be changed during a dispute. A member that is left alone applies its log again
/// before it answers. Which one to remove is still the operator's choice: if the right member is
/// removed, and the fault has reached the others' checkpoints, they answer from the wrong state. An
/// island of one has nobody to compare with. It checks the records of each whole zone against the
/// digest in the zone's head: at its start, and then after 200 times as long as that took, but
/// every 10 s to 10 minutes. A check waits out a drain, for up to 50 s for each million names.
///
/// A zone that fails raises `zone-unsound`. Its names miss, here and for islands that ask, and it
/// takes no updates, until it passes again or is replaced. The other zones are served. The store
/// and partial replicas are not checked. A restore or a salvage checks the own zones of any island
/// in the same way. An island of two cannot refill a member. Until a difference is found, the node
/// that has it answers from it.
///
/// The leader of a larger island checks its zones too, with a minute more between checks. It
/// withholds a zone that still fails after the members have agreed on every slice. Any other fault
/// that strikes a majority in the same way is not found.
package interisland.cluster.apply;
