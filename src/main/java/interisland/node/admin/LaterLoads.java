package interisland.node.admin;

import static java.util.stream.Collectors.toSet;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.Provenance;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Guards the records that were added after a file was exported, which it may never have had. */
final class LaterLoads {
  private record RecordSet(Name owner, int type) {
    static RecordSet of(Rr record) {
      return new RecordSet(record.owner(), record.type());
    }
  }

  /**
   * What a signer derives anew each time. Keys are not among it: a rollover keeps or replaces them,
   * and an export from before the signing must not delete them.
   */
  private static final Set<Integer> DERIVED =
      Set.of(Type.RRSIG, Type.NSEC, Type.NSEC3, Type.NSEC3PARAM, Type.CDS, Type.CDNSKEY);

  /** What the zone has gained since the export, without TTLs. */
  private final Set<Rr> gained = new HashSet<>();

  /** What the export had, and the zone has no longer. */
  private final Set<Rr> dropped = new HashSet<>();

  private LaterLoads() {}

  /** Refuses a load that deletes such a record, unless its file is the one that added it. */
  static void requireKept(
      ZoneHistory history, Zone held, Provenance made, @Nullable Base base, Delta load) {
    if (base == null || base.equals(made.version()) || load.deletes().isEmpty()) {
      return;
    }
    OptionalLong exported = history.sequenceOf(base);
    LaterLoads since = new LaterLoads();
    history.edits(exported.orElseGet(history::oldest), held.head().sequence(), since::take);

    boolean sameBase = made.mayBeLastFile(base);
    // If the history does not reach back to another file's export, any record may be newer.
    boolean unknown = exported.isEmpty() && !sameBase;
    Set<Rr> readded = load.adds().stream().map(Rr::essence).collect(toSet());
    List<Rr> lost =
        load.deletes().stream()
            .filter(record -> !DERIVED.contains(record.type()))
            .filter(record -> !readded.contains(record.essence()))
            .filter(record -> unknown || since.gained.contains(record.essence()))
            .toList();
    if (!lost.isEmpty() && !(sameBase && since.areContinuedBy(load, lost))) {
      throw Provenance.refusal(
          "the file was exported at serial %s, and may never have had `%s`, which a load since then may have added"
              .formatted(Integer.toUnsignedString(base.serial()), lost.getFirst()),
          load);
    }
  }

  private void take(Delta change) {
    change.deletes().forEach(record -> move(record.essence(), gained, dropped));
    change.adds().forEach(record -> move(record.essence(), dropped, gained));
  }

  /** An edit cancels its opposite, or else counts. */
  private static void move(Rr record, Set<Rr> opposites, Set<Rr> counted) {
    if (!DERIVED.contains(record.type()) && !opposites.remove(record)) {
      counted.add(record);
    }
  }

  /**
   * Exports of one version share a base, so only its records show that a file is the one that was
   * loaded. It keeps some that were added, or has a new value for each.
   */
  private boolean areContinuedBy(Delta load, List<Rr> lost) {
    Set<RecordSet> revised =
        load.adds().stream()
            .filter(record -> !dropped.contains(record.essence()))
            .map(RecordSet::of)
            .collect(toSet());
    return lost.size() < gained.size()
        || lost.stream().map(RecordSet::of).allMatch(revised::contains);
  }
}
