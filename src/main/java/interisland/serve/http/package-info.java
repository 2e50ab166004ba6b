/// A gateway's HTTP interface: the server, and one group of routes for each subject.
///
/// # Inboxes after a restore
///
/// A reader that sends `epoch` also gets the 409 if all disks of the island went back in time,
/// whether or not anybody has noticed. A restart or an election alone never causes one.
///
/// - Has had answers that the island lost: the last answer that both are known to share. After a
///   restore of the latest backup, that is the backup's end. After a rollback or an older backup it
///   may be earlier, or 0.
/// - Is past the inbox's end, so it cannot wait for a later answer by its number: that end, or 0.
/// - Calls once another island has shown a rollback, and `rolled-back` is raised: 0, whether or not
///   it sends `epoch`.
///
/// A reader can tell the answers that it gets again by their `ticket`. For 30 days from an inbox's
/// first answer after a restore, or from the finding of a rollback, the island notes the pages that
/// it gives to readers without `epoch`. Such a call gets the 409 if its `after` is past the
/// backup's end, and is neither the end of a page nor within a reader's last page.
///
/// Such calls need a gateway that can write. An old place that another reader has also been at
/// cannot be told from that reader's own. So programs that share an inbox must send `epoch`. If an
/// entry's own name is no longer held, the island fetches it again. The list ends before that
/// entry, and a call that would begin with it waits for two seconds and then gets 503. If the name
/// is expected in more than five minutes, or has not come in that time, the entry is given as
/// `incomplete`, so that the later ones can be read. One that reads `refused` holds up nothing.
///
/// # Clients that leave
///
/// Keep the connection open, in both directions, until the reply has come. Once the gateway sees
/// that the body has broken off or the client has closed, it drops the lines that are not yet being
/// saved, and an order under `/v1/admin/` that has not begun. It sees a close only after it has
/// read what came before it. So a gateway that has stood still for 1.5 s or more first reads 12 MiB
/// further, or to the end of the body.
///
/// # Limits
///
/// - Memory for calls under way: a quarter of the heap: half for calls with a token, half for the
///   rest.
/// - Of that, one address without a token: a quarter of its half, and one call more.
/// - Of that half, outsiders: a quarter together, and a sixteenth each.
/// - Memory for connections, with their unread input and refused calls: a twenty-fourth of the heap
///   for each kind; the address that holds most loses its largest connection.
/// - Idle connections: 2,048 of each kind; the one that has waited longest is closed.
/// - Request headers; `Requester`: 16 KiB; 256 characters.
/// - Silence on a connection: 30 s; a body without a token has 30 s in all.
/// - Waiting inbox calls: 4,096 a node, 64 a requester, 300 s each; none begins once three quarters
///   of its half of the memory are in use.
/// - An inbox call whose client has cancelled it, or closed its side of the connection: ends within
///   about 2 s, with an empty list.
/// - Answers in one inbox reply: 1,000, and no more than fit 1 MiB and the address's share of
///   memory, but at least one.
/// - A JSON body: 16 MiB; a plan or a federation, 48 MiB; 413 if its size, with 24 bytes more for
///   each string, object, array or other item of an array, is past a quarter of the heap.
/// - Records before the SOA in a zone's text: a quarter of the heap, up to 256 MiB, counting each
///   as its owner, its data and 128 bytes; 413 beyond.
/// - One answer: half of the heap, counting five bytes for each of its own and 160 for each record;
///   413 beyond.
/// - One transaction: as for any update; a record's text may have 300,000 characters.
/// - Backups at once: 2 a node.
///
/// Connections are of three kinds: those that have shown a token, the others from the lookup
/// networks, and outsiders'. A call counts as 32 KiB, plus its body and its reply. One call with a
/// token at a time may go past the limit, so the largest transaction always fits. The machine's own
/// `/healthz` is never refused for memory.
package interisland.serve.http;
