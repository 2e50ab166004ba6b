package interisland.simulation;

import org.xbill.DNS.Type;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import interisland.dns.Name;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.Set;
import java.util.TreeMap;

import interisland.update.Transaction;

/** Every version of one zone, kept in plain collections and by none of the product's code. */
final class ZoneModel {
  /** The zone after so many transactions. */
  static final class Version {
    final ZoneModel zone;
    final int sequence;
    final int serial;

    /** The number of the transaction that made it. */
    final int transaction;

    final Set<Rr> deleted = new HashSet<>();
    final Set<Rr> added = new HashSet<>();

    /** The true mission time at which its origin applied the next transaction. */
    long supersededAt = Long.MAX_VALUE;

    private Version(ZoneModel zone, int sequence, int serial, int transaction) {
      this.zone = zone;
      this.sequence = sequence;
      this.serial = serial;
      this.transaction = transaction;
    }

    Set<Rr> at(Name owner) {
      NavigableMap<Integer, Set<Rr>> past = zone.owners.get(owner);
      Map.Entry<Integer, Set<Rr>> then = past == null ? null : past.floorEntry(sequence);
      return then == null ? Set.of() : then.getValue();
    }

    /** Whether the name, or one below it, owns records. */
    boolean exists(Name name) {
      return zone.subtrees.getOrDefault(name, List.of()).stream().anyMatch(owner -> !at(owner).isEmpty());
    }

    Set<Rr> records() {
      return zone.owners.keySet().stream().flatMap(owner -> at(owner).stream()).collect(Collectors.toSet());
    }

    @Override
    public String toString() {
      return zone.apex + " #" + sequence + " (serial " + Integer.toUnsignedString(serial) + ")";
    }
  }

  final Name apex;
  final String origin;
  final long staleAfterMs;
  final Rr firstSoa;
  private final List<Version> versions = new ArrayList<>();
  private final Map<Integer, Version> bySerial = new HashMap<>();
  private final Map<Name, NavigableMap<Integer, Set<Rr>>> owners = new HashMap<>();
  private final Map<Name, List<Name>> subtrees = new HashMap<>();

  ZoneModel(String origin, long staleAfterMs, Rr soa, List<Rr> records) {
    this.apex = soa.owner();
    this.origin = origin;
    this.staleAfterMs = staleAfterMs;
    this.firstSoa = soa;
    append(Serials.of(soa), 0, List.of(), records);
  }

  Version head() {
    return versions.getLast();
  }

  Version version(long sequence) {
    return versions.get((int) sequence);
  }

  @Nullable Version withSerial(int serial) {
    return bySerial.get(serial);
  }

  void apply(int number, Transaction transaction, long now) {
    int before = head().serial;
    int serial = before + 1;
    List<Rr> adds = new ArrayList<>();
    for (Rr record : transaction.adds()) {
      if (record.type() != Type.SOA) {
        adds.add(record);
      } else if (Serials.of(record) - before > 0) {
        serial = Serials.of(record);
      }
    }
    head().supersededAt = now;
    append(serial, number, transaction.deletes(), adds);
  }

  private void append(int serial, int transaction, List<Rr> deletes, List<Rr> adds) {
    Version version = new Version(this, versions.size(), serial, transaction);
    for (Rr record : deletes) {
      if (edit(version, record.owner()).remove(record)) {
        version.deleted.add(record);
      }
    }
    for (Rr record : adds) {
      if (edit(version, record.owner()).add(record) && !version.deleted.remove(record)) {
        version.added.add(record);
      }
    }
    versions.add(version);
    bySerial.put(serial, version);
  }

  private Set<Rr> edit(Version version, Name owner) {
    if (!owners.containsKey(owner)) {
      for (Name above = owner; above.isWithin(apex); above = above.parent()) {
        subtrees.computeIfAbsent(above, _ -> new ArrayList<>()).add(owner);
      }
    }
    Set<Rr> before = version.at(owner);
    return owners.computeIfAbsent(owner, _ -> new TreeMap<>()).computeIfAbsent(version.sequence, _ -> new LinkedHashSet<>(before));
  }
}
