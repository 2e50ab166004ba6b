package interisland.node.admin;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.Provenance;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.xbill.DNS.Type;

/**
 * A load may not add or delete a record that has changed since its base. No file is exempt, as a
 * stale copy and an edit can have the same bytes and the same path.
 */
public final class LaterLoads {
  /**
   * What a signer derives anew each time. Keys are not among it: a rollover keeps or replaces them,
   * and an export from before the signing must not delete them.
   */
  private static final Set<Integer> DERIVED =
      Set.of(Type.RRSIG, Type.NSEC, Type.NSEC3, Type.NSEC3PARAM, Type.CDS, Type.CDNSKEY);

  private LaterLoads() {}

  /** Refuses a load that does so, or whose base the history does not reach. */
  public static void requireKept(ZoneHistory history, Zone held, Base base, Delta load) {
    if (base.isSameVersion(Base.of(held))) {
      return;
    }
    OptionalLong exported = history.sequenceOf(base);
    if (exported.isEmpty()) {
      throw refusal(
          base, "may be a copy of a file whose loads the history here does not show", load);
    }
    // A file that does not come from a signer must keep what a signer has derived.
    boolean signed = Admission.has(load.adds(), Type.RRSIG);
    Predicate<Rr> counts = record -> !signed || !DERIVED.contains(record.type());
    LoadEdits edits = new LoadEdits(load, counts, counts.or(LaterLoads::signsSoa));
    Optional<LoadEdits.Undone> undone =
        history.firstIn(exported.getAsLong(), held.head().sequence(), edits::undoneOf);
    if (undone.isPresent()) {
      throw refusal(base, describe(undone.get()), load);
    }
    // The history lacks the SOA that was exported, so it cannot show whose edit this is.
    if (!Serials.with(requireNonNull(held.soa()), load.serial()).equals(load.soa())) {
      throw refusal(base, "differs in the SOA, which a load since then may have changed", load);
    }
  }

  private static boolean signsSoa(Rr record) {
    return Admission.covered(record) == Type.SOA;
  }

  private static String describe(LoadEdits.Undone edit) {
    if (edit.wasAdded()) {
      return "may never have had `%s`, which a load since then added".formatted(edit.record());
    }
    return signsSoa(edit.record())
        ? "still has the signature of an earlier SOA, so it needs signing"
        : "still has `%s`, which a load since then deleted or changed".formatted(edit.record());
  }

  private static Refusal refusal(Base base, String cause, Delta load) {
    return Provenance.refusal(
        "the file was exported at serial %s, and %s. If this very file was the last to be loaded, give the base that that load printed, with --base"
            .formatted(Integer.toUnsignedString(base.serial()), cause),
        load);
  }
}
