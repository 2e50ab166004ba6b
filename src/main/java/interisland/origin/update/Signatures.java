package interisland.origin.update;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.journal.Draft;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.xbill.DNS.Type;

/**
 * Keeps an update from breaking a zone whose SOA is signed. A gateway has no keys for zones, so
 * only a signer can change one: with the next SOA, and new signatures for whatever it changes.
 */
final class Signatures {
  private Signatures() {}

  /**
   * @param soa has the zone's present serial unless the update gave a newer one
   * @param after what each name is to own
   */
  static void check(Draft draft, Rr soa, Delta edits, Function<Name, List<Rr>> after) {
    Name apex = soa.owner();
    if ((!draft.owns(apex, Type.RRSIG) && !Admission.has(edits.adds(), Type.RRSIG))
        || after.apply(apex).stream().noneMatch(record -> Admission.covered(record) == Type.SOA)) {
      return;
    }
    if (Serials.of(soa) == Serials.of(draft.soa())) {
      throw broken(apex, apex, Type.SOA);
    }
    Map<Name, Set<Integer>> changed = new TreeMap<>();
    // The SOA's new signature may have come in an earlier piece.
    changed.put(apex, new TreeSet<>(draft.pieces() == 0 ? Set.of(Type.SOA) : Set.of()));
    Set<Rr> differing = differing(edits);
    for (Rr record : differing) {
      changed.computeIfAbsent(record.owner(), _ -> new TreeSet<>()).add(record.type());
    }
    changed.forEach(
        (owner, types) -> {
          for (Rr record : after.apply(owner)) {
            int covered = Admission.covered(record);
            if (types.contains(covered) && !differing.contains(timeless(record))) {
              throw broken(apex, owner, covered);
            }
          }
        });
  }

  /** What comes or goes, TTLs aside: a signature holds the TTL that it covers. */
  private static Set<Rr> differing(Delta edits) {
    Set<Rr> records = new TreeSet<>();
    edits.deletes().forEach(record -> records.add(timeless(record)));
    for (Rr record : edits.adds()) {
      if (!records.remove(timeless(record))) {
        records.add(timeless(record));
      }
    }
    return records;
  }

  private static Rr timeless(Rr record) {
    return new Rr(record.owner(), record.type(), 0, record.folded().data());
  }

  private static Refusal broken(Name apex, Name owner, int type) {
    return new Refusal(
        Refusal.Reason.FORBIDDEN,
        "the zone %s is signed, and this would break the signature of %s %s; sign the changed zone with a newer serial, and give it to `zone load`"
            .formatted(apex, owner, Rdata.typeName(type)));
  }
}
