package interisland.origin.update;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Keeps an update from breaking a zone whose SOA is signed. A gateway has no keys for zones, so
 * only a signer can change one: with the next SOA, and new signatures for whatever it changes.
 */
public final class Signatures {
  /**
   * What a large transaction's pieces did. It matters only if they leave the zone signed.
   *
   * @param broken the first set that changed and kept a signature
   * @param soaRenewed whether every signature of the SOA is new
   */
  record Earlier(@Nullable SetName broken, boolean soaRenewed) {
    static final Earlier NOTHING = new Earlier(null, false);

    /** What is known after one more piece. No other piece has any of its names. */
    Earlier and(Name apex, Delta edits, Function<Name, List<Rr>> after) {
      Set<Rr> differing = differing(edits);
      Map<Name, Set<Integer>> changed = changed(differing);
      return new Earlier(
          broken != null ? broken : keptSignature(changed, differing, after),
          changed.containsKey(apex)
              ? keptSignature(Map.of(apex, Set.of(Type.SOA)), differing, after) == null
              : soaRenewed);
    }
  }

  private Signatures() {}

  /**
   * Judges a whole transaction, or the last step of a large one.
   *
   * @param soa has the zone's present serial unless the update gave a newer one
   * @param after what each name is to own
   * @param firstSigned whether one of the pieces made the zone a signed one
   */
  static void check(
      Draft draft,
      Rr soa,
      Delta edits,
      Function<Name, List<Rr>> after,
      Earlier earlier,
      boolean firstSigned) {
    Name apex = soa.owner();
    if ((!draft.owns(apex, Type.RRSIG) && !Admission.has(edits.adds(), Type.RRSIG))
        || after.apply(apex).stream().noneMatch(record -> Admission.covered(record) == Type.SOA)) {
      return;
    }
    if (Serials.of(soa) == Serials.of(draft.soa())) {
      throw broken(apex, new SetName(apex, Type.SOA));
    }
    Set<Rr> differing = differing(edits);
    Map<Name, Set<Integer>> changed = changed(differing);
    Set<Integer> atApex = changed.computeIfAbsent(apex, _ -> new TreeSet<>());
    if (!earlier.soaRenewed()) {
      atApex.add(Type.SOA);
    }
    SetName kept = keptSignature(changed, differing, after);
    SetName set = kept != null ? kept : earlier.broken();
    if (set != null) {
      throw broken(apex, set);
    }
    if (!firstSigned && Admission.isSigned(draft.at(apex))) {
      for (SetName bare : unsigned(apex, edits, after)) {
        if (!isBelowCut(apex, bare.owner(), after)) {
          throw broken(apex, bare);
        }
      }
    }
  }

  /**
   * Refuses a zone's first signed version if a set has no signature. No validator can fail on a
   * zone that publishes no key, so that passes. Any thread may call.
   */
  public static void checkWhole(Zone zone) {
    if (isValidated(zone.at(zone.apex()))) {
      checkNames(zone.apex(), zone.names(), zone::at);
    }
  }

  /** Whether a zone with this apex is signed, and publishes a key. */
  public static boolean isValidated(List<Rr> atApex) {
    return Admission.isSigned(atApex) && Admission.has(atApex, Type.DNSKEY);
  }

  static void checkNames(Name apex, Iterable<Name> owners, Function<Name, List<Rr>> after) {
    for (Name owner : owners) {
      List<Rr> held = after.apply(owner);
      Set<Integer> types = new TreeSet<>();
      held.forEach(record -> types.add(record.type()));
      types.remove(Type.RRSIG);
      List<SetName> bare = unsigned(apex, owner, types, held);
      if (!bare.isEmpty() && !isBelowCut(apex, owner, after)) {
        throw new Refusal(
            Refusal.Reason.FORBIDDEN,
            "the zone %s is signed, but %s %s has no signature; sign the file again"
                .formatted(apex, owner, Rdata.typeName(bare.getFirst().type())));
      }
    }
  }

  /**
   * The sets that the edits alter, or take a signature from, and that are left with none. Each
   * needs one unless it {@link #isBelowCut}. At a cut only DS and NSEC are signed (RFC 4035, 2.2).
   */
  static List<SetName> unsigned(Name apex, Delta edits, Function<Name, List<Rr>> after) {
    Map<Name, Set<Integer>> touched = new TreeMap<>();
    for (Rr record : differing(edits)) {
      touched
          .computeIfAbsent(record.owner(), _ -> new TreeSet<>())
          .add(record.type() == Type.RRSIG ? Admission.covered(record) : record.type());
    }
    List<SetName> sets = new ArrayList<>();
    touched.forEach(
        (owner, types) -> sets.addAll(unsigned(apex, owner, types, after.apply(owner))));
    return sets;
  }

  private static List<SetName> unsigned(Name apex, Name owner, Set<Integer> types, List<Rr> held) {
    held.forEach(record -> types.remove(Admission.covered(record)));
    if (!owner.equals(apex) && Admission.has(held, Type.NS)) {
      types.retainAll(Set.of(Type.DS, Type.NSEC));
    }
    return types.stream()
        .filter(type -> Admission.has(held, type))
        .map(type -> new SetName(owner, type))
        .toList();
  }

  /** Whether a name lies below a delegation, as glue does. */
  static boolean isBelowCut(Name apex, Name owner, Function<Name, List<Rr>> after) {
    for (Name name = owner; !name.equals(apex); name = name.parent()) {
      if (!name.equals(owner) && Admission.has(after.apply(name), Type.NS)) {
        return true;
      }
    }
    return false;
  }

  private static Map<Name, Set<Integer>> changed(Set<Rr> differing) {
    Map<Name, Set<Integer>> changed = new TreeMap<>();
    for (Rr record : differing) {
      changed.computeIfAbsent(record.owner(), _ -> new TreeSet<>()).add(record.type());
    }
    return changed;
  }

  /** The first of the changed sets that still has an old signature. */
  private static @Nullable SetName keptSignature(
      Map<Name, Set<Integer>> changed, Set<Rr> differing, Function<Name, List<Rr>> after) {
    for (Map.Entry<Name, Set<Integer>> types : changed.entrySet()) {
      for (Rr record : after.apply(types.getKey())) {
        int covered = Admission.covered(record);
        if (types.getValue().contains(covered) && !differing.contains(timeless(record))) {
          return new SetName(types.getKey(), covered);
        }
      }
    }
    return null;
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

  private static Refusal broken(Name apex, SetName set) {
    return new Refusal(
        Refusal.Reason.FORBIDDEN,
        "the zone %s is signed, and this would break the signature of %s %s, or leave it with none; sign the changed zone with a newer serial, and give it to `zone load`"
            .formatted(apex, set.owner(), Rdata.typeName(set.type())));
  }
}
