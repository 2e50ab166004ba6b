package interisland.origin.zones;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Serials;
import interisland.zone.file.Base;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How one version of an own zone came about, and so which files may replace it.
 *
 * @param lastUpdate the version that the last update made, or null if only files have made the zone
 * @param lastFile the base of the file that made this version, or the version itself if no earlier
 *     export has its records. Null stands for the last update, and without one is unknown
 * @param firstSerial the serial at which a file began the zone, if that is known
 */
public record Provenance(
    Base version,
    @Nullable Base lastUpdate,
    @Nullable Base lastFile,
    @Nullable Integer firstSerial) {
  static Provenance ofUpdate(Base version) {
    return new Provenance(version, version, null, null);
  }

  /**
   * Refuses a load whose file may lack an update, or another file's load.
   *
   * @param serial the file's own
   * @param needsNoBase asked only if the base would have the load refused
   */
  public void requireSeen(
      @Nullable Base base, int serial, Delta load, BooleanSupplier needsNoBase) {
    if (lastUpdate != null && !isCurrent(base) && !needsNoBase.getAsBoolean()) {
      throw refusal(whyNotCurrent(base, lastUpdate, load), load);
    }
    // The file that made this version had at most this serial, and is raised before its next load.
    boolean justAdded = firstSerial != null && firstSerial == version.serial();
    if (base != null && !base.isSameVersion(version) && !justAdded && serial == version.serial()) {
      throw refusal(
          "the file has serial %s, which %s reached after the file was exported, so it may lack another load. If this very file was the last to be loaded, raise its serial"
              .formatted(serialOf(version), load.apex()),
          load);
    }
  }

  /** Whether the base is that of a fresh export, or of the file that was loaded last. */
  private boolean isCurrent(@Nullable Base base) {
    return base != null
        && (base.isSameVersion(version)
            || (lastFile == null
                ? base.isSameVersion(lastUpdate)
                : base.mayBeSameExport(lastFile)));
  }

  /**
   * The provenance of the version that a file with this base has made from this one.
   *
   * @param keptInFiles whether the zone refuses updates
   */
  Provenance afterLoad(Base next, @Nullable Base base, boolean keptInFiles) {
    if (isCurrent(base)) {
      return new Provenance(next, lastUpdate, base, firstSerial);
    }
    Base file = base == null ? next : base;
    if (keptInFiles) {
      // The file has every update, or was forced, so none is left that only the zone knows.
      return new Provenance(next, null, file, firstSerial);
    }
    if (lastUpdate == null) {
      return new Provenance(next, isForeign(base) ? base : null, file, firstSerial);
    }
    // The load was forced, and no earlier export has seen what it did.
    return new Provenance(next, lastUpdate, next, firstSerial);
  }

  /** Whether the file is an export of another life of the zone, and so may bring updates. */
  private boolean isForeign(@Nullable Base base) {
    return base != null
        && firstSerial != null
        && !(Serials.isAtLeast(base.serial(), firstSerial)
            && Serials.isNewer(version.serial(), base.serial()));
  }

  private String whyNotCurrent(@Nullable Base base, Base update, Delta load) {
    if (base == null) {
      return ("the file names no base, and %s was changed by other means than a load, last at serial %s."
              + " An export's base is its comment `%s...`. If a signer or another tool dropped that, give --base."
              + " After `interisland zone set %1$s --no-updates`, a file that undoes no update needs none")
          .formatted(load.apex(), serialOf(update), Base.MARK);
    }
    if (!version.isSameVersion(update)
        && (base.isSameVersion(update) || Serials.isNewer(base.serial(), update.serial()))) {
      return "the file's base is from serial %s, but another file has since brought %s to serial %s"
          .formatted(serialOf(base), load.apex(), serialOf(version));
    }
    return "the file's base is from serial %s, but %s was last changed by other means than a load at serial %s%s"
        .formatted(
            serialOf(base),
            load.apex(),
            serialOf(update),
            base.serial() == update.serial() ? " of another history" : "");
  }

  /** Refuses a load, and says what it would do and how to go on. */
  public static Refusal refusal(String cause, Delta load) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "%s. The load would delete %,d records and add %,d, and may undo updates. Edit a fresh `zone export`, or check with --dry-run and give --force"
            .formatted(cause, load.deletes().size(), load.adds().size()));
  }

  private static String serialOf(Base base) {
    return Integer.toUnsignedString(base.serial());
  }
}
