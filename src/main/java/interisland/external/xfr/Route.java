package interisland.external.xfr;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.xbill.DNS.Type;

/**
 * The steps by which a zone goes through a primary's serials, some of which may break rules. One
 * that breaks {@link ZoneRules} is merged into the next. One that breaks only {@link Admission} may
 * be passed through, but the zone may not rest there. Each step is the exact difference between two
 * versions, however loosely the primary worded it. One thread at a time may call.
 */
final class Route {
  private final Zone ours;
  private final List<Delta> steps = new ArrayList<>();
  private int stepsToRest;

  /** The records of each name that the deltas so far have changed, by their essence. */
  private final Map<Name, Map<Rr, Rr>> changed = new HashMap<>();

  /** What each name that has changed since the last step had then. */
  private final Map<Name, List<Rr>> atLastStep = new LinkedHashMap<>();

  private final Set<Name> impossible = new HashSet<>();
  private final Set<Name> inadmissible = new HashSet<>();
  private final Set<Name> belowDnames = new HashSet<>();

  Route(Zone ours, List<Delta> deltas) {
    this.ours = ours;
    deltas.forEach(this::take);
  }

  List<Delta> steps() {
    return steps;
  }

  /** The steps up to the last serial that keeps every rule. */
  List<Delta> stepsToRest() {
    return steps.subList(0, stepsToRest);
  }

  private void take(Delta delta) {
    Set<Name> owners = new LinkedHashSet<>();
    Set<Name> dnames = new HashSet<>();
    for (List<Rr> edits : List.of(delta.deletes(), delta.adds())) {
      for (Rr record : edits) {
        owners.add(record.owner());
        if (record.type() == Type.DNAME) {
          dnames.add(record.owner());
        }
      }
    }
    owners.forEach(owner -> atLastStep.computeIfAbsent(owner, this::at));
    delta.deletes().forEach(record -> edit(record.owner()).remove(record.essence()));
    delta.adds().forEach(record -> edit(record.owner()).put(record.essence(), record));
    owners.forEach(this::levelTtls);
    owners.forEach(this::judge);
    if (!dnames.isEmpty()) {
      changed.keySet().forEach(this::judgePlace);
      if (dnames.stream().anyMatch(ours::exists)) {
        judgeHeldWithin(dnames);
      }
    }
    if (impossible.isEmpty()) {
      steps.add(sinceLastStep(delta.soa()));
      atLastStep.clear();
      if (inadmissible.isEmpty() && belowDnames.isEmpty()) {
        stepsToRest = steps.size();
      }
    }
  }

  private Delta sinceLastStep(Rr soa) {
    Delta net = new Delta(soa, new ArrayList<>(), new ArrayList<>());
    atLastStep.forEach((owner, old) -> Delta.compare(old, at(owner), net.deletes(), net.adds()));
    return net;
  }

  /** A set takes its lowest TTL, as it does in a file or an AXFR. */
  private void levelTtls(Name owner) {
    Map<Integer, Integer> lowest = new HashMap<>();
    Map<Rr, Rr> records = edit(owner);
    records.values().forEach(record -> lowest.merge(record.type(), record.ttl(), Math::min));
    records.replaceAll(
        (_, record) -> {
          int ttl = lowest.getOrDefault(record.type(), 0);
          return ttl == record.ttl() || ZoneRules.isSignature(record.type())
              ? record
              : new Rr(owner, record.type(), ttl, record.data());
        });
  }

  private void judge(Name owner) {
    List<Rr> records = at(owner);
    List<Rr> added = new ArrayList<>();
    Delta.compare(ours.at(owner), records, new ArrayList<>(), added);
    mark(impossible, owner, refuses(() -> ZoneRules.check(ours.apex(), owner, records)));
    mark(inadmissible, owner, refuses(() -> Admission.check(ours.apex(), owner, added, records)));
    judgePlace(owner);
  }

  private void judgeHeldWithin(Set<Name> dnames) {
    for (Name name : ours.names()) {
      if (dnames.stream().anyMatch(name::isWithin)) {
        judgePlace(name);
      }
    }
  }

  private void judgePlace(Name name) {
    boolean covered = false;
    for (Name above = name; !covered && !above.equals(ours.apex()); ) {
      above = above.parent();
      covered = Admission.has(at(above), Type.DNAME);
    }
    mark(belowDnames, name, covered && !at(name).isEmpty());
  }

  private List<Rr> at(Name owner) {
    Map<Rr, Rr> records = changed.get(owner);
    return records == null ? ours.at(owner) : records.values().stream().sorted().toList();
  }

  private Map<Rr, Rr> edit(Name owner) {
    return changed.computeIfAbsent(
        owner,
        _ -> {
          List<Rr> held = ours.at(owner);
          Map<Rr, Rr> records = HashMap.newHashMap(held.size() + 1);
          held.forEach(record -> records.put(record.essence(), record));
          return records;
        });
  }

  private static void mark(Set<Name> names, Name name, boolean among) {
    if (among) {
      names.add(name);
    } else {
      names.remove(name);
    }
  }

  private static boolean refuses(Runnable check) {
    try {
      check.run();
      return false;
    } catch (Refusal _) {
      return true;
    }
  }
}
