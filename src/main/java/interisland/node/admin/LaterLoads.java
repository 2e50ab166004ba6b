package interisland.node.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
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

/** Guards what loads have added, deleted or changed since a file was exported. */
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

  /** What was added and deleted again, or the other way round. A copy may date from between. */
  private final Set<Rr> takenBack = new HashSet<>();

  /** The SOA's signatures that have been replaced since the export. Each is of an older serial. */
  private final Set<Rr> outdated = new HashSet<>();

  /** Whether the file comes from a signer. Any other must keep what a signer has derived. */
  private final boolean signed;

  /** The records to which the load gives another TTL, with that TTL. */
  private final Set<Rr> retimed;

  /** One of those that the zone has had, and lost, since the export. */
  private @Nullable Rr earlierTtl;

  private LaterLoads(Delta load) {
    signed = Admission.has(load.adds(), Type.RRSIG);
    Set<Rr> deleted =
        load.deletes().stream().filter(this::counts).map(Rr::essence).collect(toSet());
    retimed =
        load.adds().stream().filter(record -> deleted.contains(record.essence())).collect(toSet());
  }

  /** Refuses a load that undoes such a change, unless its file is the one that made it. */
  static void requireKept(ZoneHistory history, Zone held, Provenance made, Base base, Delta load) {
    if (base.isSameVersion(made.version())) {
      return;
    }
    boolean sameFile = made.isLastFile(base);
    if (sameFile && load.deletes().isEmpty()) {
      return;
    }
    OptionalLong exported = history.sequenceOf(base);
    if (exported.isEmpty() && !sameFile && made.mayBeLastFile(base)) {
      throw refusal(
          base, "may be a copy of a file whose loads the history here no longer shows", load);
    }
    LaterLoads since = new LaterLoads(load);
    history.edits(exported.orElseGet(history::oldest), held.head().sequence(), since::take);

    if (!sameFile) {
      since.gained.addAll(since.takenBack);
      since.dropped.addAll(since.takenBack);
    }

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
    if (!sameFile && since.earlierTtl != null) {
      throw refusal(
          base,
          "still has `%s`, whose TTL another file has changed since".formatted(since.earlierTtl),
          load);
    }
    // The history lacks the SOA that was exported, so it cannot show whose edit this is.
    if (!sameFile
        && exported.isPresent()
        && !Serials.with(requireNonNull(held.soa()), load.serial()).equals(load.soa())) {
      throw refusal(base, "differs in the SOA, which another file may have changed since", load);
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
    change.deletes().stream().filter(retimed::contains).forEach(record -> earlierTtl = record);
    change.deletes().forEach(record -> move(record.essence(), gained, dropped));
    change.adds().forEach(record -> move(record.essence(), dropped, gained));
  }

  /** An edit cancels its opposite, or else counts. */
  private void move(Rr record, Set<Rr> opposites, Set<Rr> counted) {
    if (counts(record)) {
      (opposites.remove(record) ? takenBack : counted).add(record);
    }
  }

  /**
   * A copy may have been put in the loaded file's place, so its records too must show that it is
   * that file. It keeps some that were added, or has a new value for each. A signed file and its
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
