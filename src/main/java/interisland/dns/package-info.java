/// Names, records and serials.
///
/// # What an origin takes
///
/// - The data is sound for its type: no empty last field, a digest of the right length, a
///   well-formed NAPTR rule, SVCB parameters that agree.
/// - No names below a DNAME, and no DNAME at a delegation.
/// - Only RRSIG and NSEC beside a CNAME, and at most one RESINFO and one NSEC3PARAM at a name. A
///   primary's IXFR may have two NSEC3PARAM records before its last serial.
/// - No two records that differ only in the case of a name in their data. To respell one, delete it
///   and add it in one update.
/// - No NS at a wildcard, no DS at the apex, and an NSEC3 only at a hash just below the apex.
/// - No MD or MF, no empty NULL, no NSEC3PARAM of an unknown hash, and no key or signature of
///   algorithm 254.
package interisland.dns;
