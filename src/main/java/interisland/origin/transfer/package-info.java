/// The DNS requests that need a TSIG key: UPDATE, AXFR and IXFR.
///
/// # Replies
///
/// - IXFR from any other serial, or one that this island may have shown with other records: the
///   whole zone, as for AXFR.
/// - IXFR of a zone whose lost serials no ceiling bounded: one that was followed across a restore
///   or added after it, and any after `--leap`, `--serial`, `rewind` or a rebuilding: the whole
///   zone, until `zone set --incremental`.
/// - IXFR across the wrap of serials, when this gateway has twice begun to send the steps from that
///   serial to that address and key: the whole zone, since NSD rejects such steps. The count then
///   starts over.
///
/// If the history is dropped or replaced during an IXFR, the transfer ends with `SERVFAIL`, and the
/// client keeps its old copy. A transfer whose key is revoked ends with `REFUSED`.
///
/// # Limits
///
/// - Transfers at once on a node. Limit: 64. Past it: `REFUSED` if no place is free within 3 s, and
///   NOTIFY once there is one.
/// - Records that transfers hold, of which an AXFR holds at most 256 KiB, and an IXFR at least a
///   transaction's edits of one name. Limit: a quarter of the heap. Past it: transfers wait their
///   turn. One that has waited 20 s, or has no room for edits of over 2 MiB, ends with `REFUSED`,
///   and NOTIFY follows once another has ended.
/// - Requests with a valid key that await a reply. Limit: 32 MiB, about 15,000 small ones. Past it:
///   `REFUSED`, unsigned.
/// - A record in a transfer. Limit: about 64,800 bytes. Past it: `SERVFAIL`.
///
/// A request's key is checked before its records are read. One without a valid key is answered at
/// once, and counts against none of these limits.
package interisland.origin.transfer;
