/// The one lookup function, and its results as DNS messages and as records.
///
/// # Which zone answers
///
/// The zone with the longest apex at or above the name answers, unless another island's suffix lies
/// between them. Under one of its own island's suffixes, a root or `arpa` zone answers only the
/// names that it has records for. An island that holds it name by name asks for those only if its
/// origin's list says that there are any.
///
/// # Private names
///
/// Where the nearest suffix or partial zone above a name is `.`, `arpa.`, `in-addr.arpa.` or
/// `ip6.arpa.`, private names are answered on the spot and never cross the link. An island that has
/// one by name, as a suffix or a zone at or below it, answers for it as usual. So does one whose
/// root or `arpa` zone has the name: its zone list names it, and only that name and those above and
/// below it are then asked for. Over 64 names in one private zone are listed by their parents. Past
/// 256, a parent stays listed until no name is left below it.
///
/// Only the zone list of that suffix's holder can show such a zone. So until the list has come, and
/// while the suffix is moving or closed, a name that would get NXDOMAIN misses. Where another
/// island's root or `arpa` zone could gain the name, the denial is as old as that list, and is
/// marked stale past that zone's bound. A resolver's zone gains none, but counts as an ordinary one
/// until a first name has been fetched from it.
///
/// # Overrides
///
/// An island answers an overridden name from the override's records alone, also at the end of an
/// alias, and denies its other types. The answer's zone is `override.invalid.`, which no island may
/// use for a zone of its own. A denial carries the SOA of the zone around the name, which resolvers
/// require. If that zone is a resolver's, is built in or cannot answer, it has a made-up SOA with
/// the TTL 0, or none at an apex whose serial is not known. No other island hears of it, and
/// transfers give the zone's own records. `override list` and `override remove NAME` complete the
/// set. An island has at most 10,000, of 100 records each.
///
/// The names above an override exist, so they get NODATA where their zone would give NXDOMAIN. A
/// zone that is held whole still answers for the SOA and NS sets of an overridden apex, so its
/// secondaries go on following it. The DNSKEY set of an apex and the DS set of a cut also stay the
/// zone's, so the names below still validate. After a restore, an overridden name gets SERVFAIL, or
/// 503 over HTTP, until the island is resumed.
///
/// # Denials of outside names
///
/// A denial of an outside name has the zone's SOA in the additional section. The authority section
/// has a copy at the name that lacks the type, or at the name above for NXDOMAIN and DS, because a
/// resolver that forwards one domain rejects an SOA from above that domain. No zone begins there,
/// so the copy has the TTL 0, and caches ask the gateway again each time. They would otherwise
/// answer with that SOA, and take its name to exist, so do not raise TTLs with dnsmasq's
/// `min-cache-ttl`.
///
/// # Errors
///
/// - Malformed; not exactly one question; two OPT records; a bad ZONEVERSION option: FORMERR.
/// - EDNS version above 0: BADVERS.
/// - An unknown opcode, or a meta type such as MAILA: NOTIMP.
/// - A class other than IN or ANY: REFUSED.
/// - An answer over 65,535 bytes, by TCP: SERVFAIL with the reason; HTTP returns it whole.
///
/// # Proofs
///
/// - Any set, also an alias or a DNAME: its signatures.
/// - From a wildcard: the NSEC or NSEC3 which shows that no closer name exists.
/// - NODATA, NXDOMAIN: the SOA's signatures, and the NSEC or NSEC3 records for the name, its
///   closest encloser and its wildcard.
/// - A referral: the DS set, or the proof that there is none, which may be an opt-out span.
/// - The SOA in the additional section: its signatures, if there is room.
/// - A zone uses the NSEC3 chain that its NSEC3PARAM names, and otherwise NSEC. A chain of over
///   2,500 iterations is not used.
/// - The owner of an NSEC3 record is answered as a name that does not exist, with or without DO.
/// - A query with DO for a DS set is answered without EDNS if the set is denied, and not by a
///   signed zone above the name. If an outside name's DS set was not fetched, the reply is REFUSED
///   without EDNS. At either, systemd-resolved with `DNSSEC=allow-downgrade` stops validating.
package interisland.zone.lookup;
