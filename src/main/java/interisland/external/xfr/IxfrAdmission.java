package interisland.external.xfr;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Admission;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Judges the new records of one IXFR, a delta at a time. If in doubt it refuses, and the whole zone
 * is judged instead.
 */
final class IxfrAdmission {
  private final Name apex;
  private final @Nullable Zone ours;

  /** The records of each name that the deltas so far have changed. */
  private final Map<Name, Set<Rr>> changed = new HashMap<>();

  private final Set<Name> owners = new HashSet<>();
  private final Set<Name> dnames = new HashSet<>();

  /**
   * The names that gained an NSEC3PARAM. BIND has the old and the new for a serial or two, so only
   * the last serial is held to one.
   */
  private final Set<Name> salted = new HashSet<>();

  IxfrAdmission(Name apex, @Nullable Zone ours) {
    this.apex = apex;
    this.ours = ours;
  }

  List<Delta> admit(List<Delta> deltas) {
    for (int i = 0; i < deltas.size() - 1; i++) {
      deltas.get(i).deletes().forEach(record -> at(record.owner()).remove(record));
      byOwner(deltas.get(i).adds()).forEach(this::add);
    }
    if (!deltas.isEmpty()) {
      admitLast(deltas.getLast());
    }
    for (Name owner : salted) {
      List<Rr> salts = at(owner).stream().filter(IxfrAdmission::isSalt).toList();
      Admission.check(apex, owner, salts, salts);
    }
    for (Name owner : dnames.isEmpty() ? Set.<Name>of() : owners) {
      for (Name above = owner; !above.equals(apex); ) {
        above = above.parent();
        if (dnames.contains(above)) {
          throw Admission.namesBelowDname(above);
        }
      }
    }
    return deltas;
  }

  /**
   * Judges the last delta. None follows, so each name's records are let go once they are judged.
   */
  private void admitLast(Delta delta) {
    Map<Name, List<Rr>> deletes = byOwner(delta.deletes());
    Consumer<Name> delete =
        owner ->
            requireNonNullElse(deletes.remove(owner), List.<Rr>of()).forEach(at(owner)::remove);
    byOwner(delta.adds())
        .forEach(
            (owner, records) -> {
              delete.accept(owner);
              add(owner, records);
              if (!salted.contains(owner)) {
                changed.remove(owner);
              }
            });
    salted.forEach(delete);
  }

  private static Map<Name, List<Rr>> byOwner(List<Rr> records) {
    return records.stream().collect(groupingBy(Rr::owner, HashMap::new, Collectors.toList()));
  }

  private void add(Name owner, List<Rr> records) {
    boolean dname = Admission.has(records, Type.DNAME);
    if (ours != null) {
      Verdict held = ours.verdict(owner);
      if ((held != null && held.kind() == Verdict.Kind.REDIRECTED)
          || (dname && ours.exists(owner) && !Admission.has(ours.at(owner), Type.DNAME))) {
        throw DnsClient.unsound("it may leave names below a DNAME, at " + owner);
      }
    }
    owners.add(owner);
    if (dname) {
      dnames.add(owner);
    }
    at(owner).addAll(records);
    if (Admission.has(records, Type.NSEC3PARAM)) {
      salted.add(owner);
    }
    Admission.check(
        apex, owner, records, at(owner).stream().filter(each -> !isSalt(each)).toList());
  }

  private static boolean isSalt(Rr record) {
    return record.type() == Type.NSEC3PARAM;
  }

  private Set<Rr> at(Name owner) {
    return changed.computeIfAbsent(
        owner, _ -> new HashSet<>(ours == null ? List.of() : ours.at(owner)));
  }
}
