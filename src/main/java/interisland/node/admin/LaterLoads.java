package interisland.node.admin;

import static java.util.stream.Collectors.toSet;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.Provenance;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Guards what loads have added or deleted since a file was exported. */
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

  /** The SOA's signatures that have been replaced since the export. Each is of an older serial. */
  private final Set<Rr> outdated = new HashSet<>();

  /** Whether the file comes from a signer. Any other must keep what a signer has derived. */
  private final boolean signed;

  private LaterLoads(Delta load) {
    signed = Admission.has(load.adds(), Type.RRSIG);
  }

  /** Refuses a load that undoes such a change, unless its file is the one that made it. */
  static void requireKept(
      ZoneHistory history, Zone held, Provenance made, @Nullable Base base, Delta load) {
    if (base == null || base.isSameVersion(made.version())) {
      return;
    }
    boolean sameFile = made.mayBeLastFile(base);
    if (sameFile && load.deletes().isEmpty()) {
      return;
    }
    OptionalLong exported = history.sequenceOf(base);
    LaterLoads since = new LaterLoads(load);
    history.edits(exported.orElseGet(history::oldest), held.head().sequence(), since::take);

    // If the history does not reach back to another file's export, any record may be newer.
    boolean unknown = exported.isEmpty() && !sameFile;
    List<Rr> lost =
        since
            .onlyIn(load.deletes(), load.adds())
            .filter(record -> unknown || since.gained.contains(record.essence()))
            .toList();
    if (!lost.isEmpty() && !(sameFile && since.areContinuedBy(load, lost))) {
      throw refusal(
          base,
          "may never have had `%s`, which a load since then may have added"
              .formatted(lost.getFirst()),
          load);
    }
    Optional<Rr> revived =
        since
            .onlyIn(load.adds(), load.deletes())
            .filter(record -> since.dropped.contains(record.essence()))
            .findFirst();
    if (!sameFile && revived.isPresent()) {
      throw refusal(
          base,
          "still has `%s`, which another file has deleted since".formatted(revived.get()),
          load);
    }
    if (signaturesOfSoa(load.adds()).anyMatch(since.outdated::contains)) {
      throw refusal(base, "still has the signature of an earlier SOA, so it needs signing", load);
    }
  }

  private static Stream<Rr> signaturesOfSoa(List<Rr> records) {
    return records.stream()
        .filter(record -> record.type() == Type.RRSIG)
        .filter(signature -> ByteBuffer.wrap(signature.data()).getShort() == Type.SOA)
        .map(Rr::essence);
  }

  private static Refusal refusal(Base base, String cause, Delta load) {
    return Provenance.refusal(
        "the file was exported at serial "
            + Integer.toUnsignedString(base.serial())
            + ", and "
            + cause,
        load);
  }

  /** The records that count, and that the others lack whatever their TTL. */
  private Stream<Rr> onlyIn(List<Rr> records, List<Rr> others) {
    Set<Rr> shared = others.stream().map(Rr::essence).collect(toSet());
    return records.stream().filter(record -> counts(record) && !shared.contains(record.essence()));
  }

  private boolean counts(Rr record) {
    return !signed || !DERIVED.contains(record.type());
  }

  private void take(Delta change) {
    signaturesOfSoa(change.deletes()).forEach(outdated::add);
    change.deletes().forEach(record -> move(record.essence(), gained, dropped));
    change.adds().forEach(record -> move(record.essence(), dropped, gained));
  }

  /** An edit cancels its opposite, or else counts. */
  private void move(Rr record, Set<Rr> opposites, Set<Rr> counted) {
    if (counts(record) && !opposites.remove(record)) {
      counted.add(record);
    }
  }

  /**
   * Exports of one version share a base, so only its records show that a file is the one that was
   * loaded. It keeps some that were added, or has a new value for each. A signed file and its
   * unsigned source are two files.
   */
  private boolean areContinuedBy(Delta load, List<Rr> lost) {
    if (Admission.has(lost, Type.RRSIG)) {
      return false;
    }
    Set<RecordSet> revised =
        load.adds().stream()
            .filter(record -> !dropped.contains(record.essence()))
            .map(RecordSet::of)
            .collect(toSet());
    return lost.size() < gained.size()
        || lost.stream().map(RecordSet::of).allMatch(revised::contains);
  }
}
