package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.update.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Every version of one zone, kept in plain collections and by none of the product's code. */
final class ZoneModel {
  /** The zone after so many transactions. */
  static final class Version {
    final ZoneModel zone;

    /** Its place among all of the zone's versions, those of earlier epochs included. */
    final int rank;

    final long epoch;
    final int sequence;
    final int serial;

    /** The number of the transaction that made it. */
    final int transaction;

    final Set<Rr> deleted = new HashSet<>();
    final Set<Rr> added = new HashSet<>();

    /** The true mission time at which its origin applied the next transaction. */
    long supersededAt = Long.MAX_VALUE;

    private Version(ZoneModel zone, int serial, int transaction) {
      this.zone = zone;
      this.rank = zone.versions.size();
      this.epoch = zone.epochs.lastKey();
      this.sequence = rank - zone.epochs.lastEntry().getValue();
      this.serial = serial;
      this.transaction = transaction;
    }

    Set<Rr> at(Name owner) {
      NavigableMap<Integer, Set<Rr>> past = zone.owners.get(owner);
      Map.Entry<Integer, Set<Rr>> then = past == null ? null : past.floorEntry(rank);
      return then == null ? Set.of() : then.getValue();
    }

    /** Whether the name, or one below it, owns records. */
    boolean exists(Name name) {
      return zone.subtrees.getOrDefault(name, List.of()).stream()
          .anyMatch(owner -> !at(owner).isEmpty());
    }

    Set<Rr> records() {
      return zone.owners.keySet().stream()
          .flatMap(owner -> at(owner).stream())
          .collect(Collectors.toSet());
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

  /** The rank at which each epoch begins. */
  private final NavigableMap<Long, Integer> epochs = new TreeMap<>(Map.of(World.START, 0));

  /** How much time before the last restore's backup may be missing from it. */
  long unloggedMs;

  /** The serial in the backup from which the last epoch began. */
  private int backupSerial;

  /** The epoch that made that serial. Every version of a later one is missing from the backup. */
  private long backupEpoch;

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

  /** Whether the name is absent from this version or a later one. */
  boolean hasLacked(Name name, Version since) {
    return versions.stream().anyMatch(each -> each.rank >= since.rank && !each.exists(name));
  }

  Version head() {
    return versions.getLast();
  }

  Version first() {
    return versions.getFirst();
  }

  @Nullable Version version(long epoch, long sequence) {
    long rank = epochs.getOrDefault(epoch, versions.size()) + sequence;
    return rank < versions.size() && versions.get((int) rank).epoch == epoch
        ? versions.get((int) rank)
        : null;
  }

  /** Begins an epoch with an old version's records under a new serial. */
  void restore(long epoch, Version backup, int serial) {
    head().supersededAt = epoch;
    epochs.put(epoch, versions.size());
    backupSerial = backup.serial;
    backupEpoch = backup.epoch;
    append(
        serial,
        -1,
        head().records().stream().sorted().toList(),
        backup.records().stream().sorted().toList());
  }

  /**
   * Changes only the serial, if that leaps past one of an earlier epoch which neither the restore
   * nor its backup had passed. A backup has passed no serial of a later epoch than its own.
   */
  void leapAgain(int serial, long now) {
    Version head = head();
    int first = versions.get(epochs.getOrDefault(head.epoch, 0)).serial;
    boolean due =
        versions.stream()
            .filter(old -> old.epoch < head.epoch)
            .filter(old -> head.serial - old.serial <= 0 || first - old.serial <= 0)
            .filter(old -> old.epoch > backupEpoch || old.serial - backupSerial > 0)
            .mapToLong(old -> old.serial - head.serial + 100_000_000L)
            .filter(leap -> leap > 0)
            .anyMatch(leap -> serial - head.serial == Math.min(leap, Integer.MAX_VALUE));
    if (due) {
      head.supersededAt = now;
      append(serial, -1, List.of(), List.of());
    }
  }

  /**
   * Changes only the serial, if it makes up for five minutes or more since the restore, at ten
   * serials a second. No update may have come in between.
   */
  void catchUp(int serial, long now) {
    Version head = head();
    int rise = serial - head.serial;
    if (head.transaction < 0
        && rise >= 2700
        && rise <= (now - head.epoch + unloggedMs) / 100 + 300) {
      head.supersededAt = now;
      append(serial, -1, List.of(), List.of());
    }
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
    Version version = new Version(this, serial, transaction);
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
    return owners
        .computeIfAbsent(owner, _ -> new TreeMap<>())
        .computeIfAbsent(version.rank, _ -> new LinkedHashSet<>(before));
  }
}
