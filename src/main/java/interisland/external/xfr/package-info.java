/// Ordinary DNS servers beside an island: the primaries that it follows, and secondaries that
/// follow it.
///
/// # Following a primary
///
/// - The leader checks the SOA on NOTIFY from the primary's address, each REFRESH, and at least
///   four times in the zone's staleness bound. After a failure it backs off from 1 s to RETRY. A
///   gateway that starts or is refilled may have missed a NOTIFY, so the leader then checks every
///   zone. It asks over TCP if UDP gets no reply. If the primary gives no authoritative answer, the
///   leader reads the SOA that opens an IXFR, or else an AXFR.
/// - It tries IXFR, then AXFR, and changes nothing until a transfer is complete. Records must keep
///   the rules for new ones. A serial that breaks them is refused until a later one mends it. The
///   zone then passes through it, or over it if no zone may hold it.
/// - An IXFR that breaks off is tried again under `transfer-failed`, since an AXFR would skip
///   serials. So is one in which a refused serial and its mending do not fit the heap together.
///   `interisland rewind ZONE` then skips forwards to the primary's serial. It allows no older one.
/// - Until the first copy has come, or you give `primary remove`, the zone's names miss on every
///   island. The zone above goes on answering any that it has itself, or from a resolver. While
///   over 10,000 zones wait, the zone above denies no name at all. While thousands have failed,
///   their copies come more slowly and updates take longer.
/// - Serials are the primary's. A zone that was here already needs a newer one there, or an equal
///   one with equal records. At an island that was ever restored, `primary add` for a resumed zone
///   of its own first asks the primary. The gateway that takes the order asks, even if it does not
///   lead, so the primary must answer that one. If it gives an older serial or none, the order is
///   refused and nothing changes. To take an older serial, give `zone remove`, `primary add` and
///   `rewind`.
/// - The zone is compared whole, by AXFR, after a change of address or key, after a restore, and
///   after the primary has shown an older serial or another SOA at the same one. Its serials may
///   then stand for other records. The serials in between are still taken one by one, if the
///   primary's IXFR leads from the records here to that copy.
/// - A primary can also go back and catch up between two checks. So on each change or NOTIFY the
///   leader asks again for the zone's last step. Unless that is the same, it takes a change only
///   after comparing the zone whole. A NOTIFY without a change has it compared at most hourly,
///   unless it repeats one of the last minute. Each zone is also compared whole twice in its
///   staleness bound, and after the primary was out of reach or two checks were missed, but at most
///   once an hour. Other records at the same serial raise `primary-behind`.
/// - A busy primary may turn a transfer away. Eight checks in a row wait for it, in about four
///   minutes. Only then does the zone go on by AXFR alone, or by IXFR alone.
/// - Under `primary-behind` the zone keeps its records, and every island marks its answers stale at
///   once. The age that they state is then twice the bound. The names that only the primary has
///   miss. If there are over 1,000 of them, or the primary gives no copy, the zone denies no name
///   at all.
/// - Age runs from the primary's last confirmation. EXPIRE is ignored: an old zone is marked stale
///   and still served. `zone set` changes the bound, until the next `primary add` of that zone.
/// - A primary may have a second address. Updates are refused, and not forwarded. After `primary
///   remove` the zone stays and takes them, unless it was set to `--no-updates`. At an island that
///   was restored, its serial then passes its ceiling. The order prints the new serial, which a
///   primary must pass to be followed again.
///
/// # Catalogs
///
/// With `primary add --catalog`, the members of a catalog (RFC 9432, version 2) are followed with
/// its primary, key and bound. The catalog is not served, and `group` and `coo` are ignored. A
/// member with a new label is compared whole, and one that leaves is removed from every island,
/// with a line in the log. If another followed catalog lists that member, it passes to that catalog
/// and stays served, so the other catalogs are checked first, and again if any has changed
/// meanwhile.
///
/// While one of them cannot be read, the member stays, and `transfer-failed` names that catalog.
/// Additions go on. If that catalog is gone for good, give it `primary remove`. A member that is
/// here already, or is under none of the island's suffixes, is ignored until that changes. After
/// `primary remove CATALOG` its members stay followed.
///
/// A version that is older than one already seen is refused under `primary-behind`, and counts as
/// one that cannot be read. So it is after `primary add` or `primary remove`. Only `interisland
/// rewind CATALOG` takes it. Until then, the names of the members that it adds miss. A catalog that
/// is emptied by mistake must not remove its zones everywhere. So a removal waits, under the alarm
/// `catalog-removal-held`, if it would do either of these:
///
/// - take more than half of the catalog's members, counting those that left in the last 24 hours;
/// - leave the catalog with less than half of its greatest size since you last confirmed a removal.
///
/// The members stay followed and served meanwhile. Additions go on, and do not end the wait. If it
/// was a mistake, mend the catalog at the primary, and the alarm clears. Otherwise confirm the
/// removal with `interisland rewind CATALOG`, giving the catalog's own name and no wildcard. That
/// allows no more removals than the alarm counted. Like every order about a catalog, it needs
/// `admin` for all zones.
///
/// Replacing a catalog's only member with another needs no confirmation.
///
/// # A second address
///
/// - Both addresses of a primary use one key, and may send NOTIFY. Each check asks both and takes
///   the newer serial, so one may lag. A serial must stand for the same records at both. A transfer
///   goes to the other address only if that has the same serial. If only a lagging address replies,
///   `primary-behind` names the other.
/// - After a restore, a zone or a catalog is confirmed only once both addresses have replied. To go
///   on with one, give `rewind`, or repeat `primary add` without the other.
///
/// # Secondaries
///
/// Every gateway sends NOTIFY from its `dns` address, at its start and after changes, so the
/// secondary may follow any of them. Changes within 200 ms share one, which is tried ten times, and
/// then again after each pause of ten minutes while the secondary is silent. If a transfer was
/// refused because too many were running, the zone is notified again when there is room.
///
/// If the secondary rejects the stored key, and the secrets file has another secret of that name,
/// that one is tried. A secondary cannot mark its answers stale. NSD 4.6 refuses an IXFR that
/// crosses the wrap of serials, so a gateway answers its third try with the whole zone. It also
/// folds the case of HTTPS targets, so sign those in lower case.
///
/// Name the address that its machine uses to reach the gateway, since Unbound ignores
/// `outgoing-interface` for transfers. A link-local address needs the gateway's interface, as in
/// `[fe80::53%eth0]:53`, and counts only there.
///
/// # Limits
///
/// - Checks at once for one primary; names at once for one resolver: 8; 32 each of new, used and
///   failing names and of the targets of aliases, and 16 idle ones.
/// - One AXFR: 4 GiB, 2 hours, and 30 s of silence.
/// - One IXFR: 256 MiB of heap, or one serial; later serials are left to the next IXFR.
/// - A serial that changes more than one transaction holds comes as a new copy of the zone, here
///   and at every subscriber. The history before it ends.
/// - The changes from all primaries that wait at once: a quarter of the heap. A larger serial is
///   built as a second copy of the zone, and needs 8 bytes of that for each deletion.
@NullMarked
package interisland.external.xfr;

import org.jspecify.annotations.NullMarked;
