/// Changes that clients make to the zones of their island: by lists of records, and by RFC 2136.
///
/// # Repeated and late requests
///
/// A signed request applies once. If the same bytes come again, to any gateway of the island, they
/// change nothing. They get the first reply while that is still true of the zone, and otherwise
/// SERVFAIL. That is because a client that makes one change twice in a second, with one message ID,
/// also signs the same bytes. Such a client must send the second with another ID, even on the same
/// TCP connection.
///
/// The island keeps each outcome for twice the request's fudge and 5 minutes more. A request that
/// comes late could undo a later change, and its client may have given up. So these requests get
/// SERVFAIL, and are not applied. Sign the update anew if you still want it.
///
/// - Was overtaken: It is over 2 s old, and one of its names has been changed since it was signed,
///   by any other host or by HTTP. An order that names a zone changes all of its names. A slow
///   clock makes an update look old. One from a clock that is plainly fast is dated by its arrival,
///   or by the start of the silence that it ends on a TCP connection. A gateway allows for a lead
///   that the address has shown.
/// - Is out of turn: Its address has signed an update of one of its names at least 2 s later. Or
///   that was signed no earlier, and this one is late and took 2 s longer to come, by another
///   connection or by UDP.
/// - Lay at a gateway that stood still for 1.5 s or more: It is read within 10 s of that, and was
///   not signed within a second of the gateway's clock.
/// - Waited too long for the log: It is not there 2 minutes after a gateway read it.
///
/// # Signed zones
///
/// SOA's signatures makes the zone an ordinary one. A new set needs a signature too, unless it is a
/// delegation or glue. `zone add`, `form`, and the load or update that first signs a zone, check
/// every set if the zone has a DNSKEY. Signatures are not verified. `zone add`, `zone load` and
/// `form --rebuilt` refuse to raise a signed zone's serial, and say how to go on. After a restore,
/// it waits for its signer.
///
/// # Large transactions
///
/// An edit rewrites all that its name owns, so work is cut by *weight*: the edits' bytes, and those
/// of any large name that they touch. If names grow by tens of MiB while a transaction waits, it is
/// refused with 429 and may be sent again. A transaction of over 192 KiB, about 4,000 edits, is cut
/// between names into *pieces* of that size. They enter the log, the history and the links one by
/// one, and each node applies them to a version of the zone that nothing shows until the last step.
/// It is judged on its result, by the same rules as a small one. Lookups, tickets and updates of
/// other zones go on; updates of its own zone wait, and so does another large transaction. If no
/// piece comes for a quarter of a second, as when its node has died, updates of the zone go on, and
/// after 15 seconds the island drops it, or after 2 if another large transaction waits. If it was
/// only slow it starts over, and updates then wait twice as long. One that is dropped four times is
/// refused with 409.
///
/// Only the node that a client hands it to holds it whole. That takes up to 300 bytes of heap for
/// each edit, and the node refuses one that its heap could not hold (HTTP 413). Every other node,
/// here and at the replicas, needs heap for one piece, and memory outside the heap for a second
/// copy of the zone. One name's edits are never cut. Any gateway can hold a name of 16 MiB, but to
/// change one it needs room: what the name owns, plus twice what it gains, must fit an eighth of
/// the heap of the island's smallest gateway.
///
/// Each record counts as its owner, its data and 32 bytes. The room is 11 MiB on a machine of 256
/// MiB, and 32 MiB on one of 512. With 2 GiB there is no such limit.
///
/// - A small edit of a name, or its deletion by RFC 2136: all of it, for the names of that update
///   together.
/// - A new name: a half.
/// - A name that is replaced whole: a third at a replica. At the origin a fifth, since the deleted
///   records that a request lists count twice too.
package interisland.origin.update;
