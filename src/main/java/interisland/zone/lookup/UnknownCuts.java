package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.zone.Caveat;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A zone denies a name only if no other zone can lie between them, and no {@link Caveat} does.
 * Otherwise the name misses, until the claim over it changes or the caveat ends. Any thread may
 * call.
 */
public final class UnknownCuts {
  private UnknownCuts() {}

  /** The zone that lacks the name and may not deny it, if unknown cuts are why the name misses. */
  public static @Nullable Zone doubtedZone(Zones zones, Name name) {
    return doubtedZone(zones, name, _ -> false);
  }

  /** The same as another island sees it, for which the hidden zones do not exist. */
  public static @Nullable Zone doubtedZone(Zones zones, Name name, Predicate<Name> hidden) {
    Zone zone = answering(zones, name, hidden);
    Verdict verdict =
        zone != null && mayHide(zones, zone, name.wire(), name.length())
            ? zone.verdict(name)
            : null;
    return zone != null && verdict != null && isUnsafe(zones, zone, verdict.kind(), name.wire())
        ? zone
        : null;
  }

  /** Whether a caveat is why the name misses. */
  public static boolean awaitsCaveat(Zones zones, Name name) {
    return awaitsCaveat(zones, name, _ -> false, _ -> true);
  }

  /** The same as another island sees it, which knows only of the listed caveats. */
  public static boolean awaitsCaveat(
      Zones zones, Name name, Predicate<Name> hidden, Predicate<Name> listed) {
    Zone zone = answering(zones, name, hidden);
    if (!hasCaveat(zones, zone, name.wire(), name.length(), listed)) {
      return false;
    }
    Zone source = zone == null ? MergedNames.beyond(zones, name) : zone;
    Verdict verdict = source == null ? null : source.verdict(name);
    return source == null
        || (verdict != null
            && (zone == null
                ? !MergedNames.has(source, name)
                : verdict.kind() == Verdict.Kind.ABSENT));
  }

  /** Whether a name that is in no zone may yet get one. */
  static boolean awaitsZone(Zones zones, byte[] name, int length) {
    return hasCaveat(zones, null, name, length, _ -> true);
  }

  private static @Nullable Zone answering(Zones zones, Name name, Predicate<Name> hidden) {
    Zone around = zones.enclosing(name);
    while (around != null && hidden.test(around.apex())) {
      around = around.apex().isRoot() ? null : zones.enclosing(around.apex().parent());
    }
    Zone builtIn = LocalZones.inPlaceOf(around, zones, name.wire(), name.length());
    return builtIn == null ? around : builtIn;
  }

  /** Whether the zone's verdict on a name may not be given. */
  static boolean doubts(Zones zones, Zone zone, Verdict.Kind kind, byte[] name, int length) {
    return (mayHide(zones, zone, name, length) && isUnsafe(zones, zone, kind, name))
        || (kind == Verdict.Kind.ABSENT && hasCaveat(zones, zone, name, length, _ -> true));
  }

  private static boolean isUnsafe(Zones zones, Zone zone, Verdict.Kind kind, byte[] name) {
    return kind == Verdict.Kind.ABSENT || isGuess(zones, zone, kind, Name.fromWire(name, 0));
  }

  /**
   * Only the name's holder has a say, and only over its own zones, the built-in ones, and names
   * that are in no zone.
   */
  private static boolean hasCaveat(
      Zones zones, @Nullable Zone zone, byte[] name, int length, Predicate<Name> counts) {
    String origin = zone == null ? LocalZones.ORIGIN : zone.info().origin();
    int shortest = zone == null ? 1 : zone.apex().length();
    for (int at = 0; length - at >= shortest; at += name[at] + 1) {
      List<Caveat> caveats = zones.caveatsAt(name, at, length);
      for (int i = 0; i < caveats.size(); i++) {
        Caveat caveat = caveats.get(i);
        Claim claim = zones.claim(name, 0, length);
        if (claim != null
            && claim.island().equals(caveat.island())
            && (zone != null || caveat.name().isWithin(claim.suffix()))
            && (origin.equals(caveat.island()) || origin.equals(LocalZones.ORIGIN))
            && counts.test(caveat.name())) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether a local zone would answer by a wildcard, a DNAME or a delegation, though the cuts below
   * it have never been heard. Once they have, each stays known through a move or a closure. The
   * same goes for an own zone whose cuts a restore may have forgotten.
   */
  private static boolean isGuess(Zones zones, Zone zone, Verdict.Kind kind, Name name) {
    String origin = zone.info().origin();
    if (requireNonNull(zones.claim(name)).island().equals(origin)
        && zones.confirmedAt(origin) != Zones.ALWAYS) {
      // A replica behind a folded seam may lack a name that its wildcard now stands for.
      return kind == Verdict.Kind.EXISTS && zone.whole() && !zone.exists(name);
    }
    Claim claim = requireNonNull(zones.claim(name));
    Claim.State state = claim.state();
    boolean forgotten =
        state == Claim.State.UNCHARTED && claim.island().equals(zone.info().origin());
    return (state == Claim.State.UNLISTED
            || state == Claim.State.AREA
            || forgotten
            || claim.newLocalZones().contains(zone.apex()))
        && zone.whole()
        && zones.confirmedAt(zone.info().origin()) == Zones.ALWAYS
        && !zone.exists(name);
  }

  /** Whether a zone that is not known here may lie between this one and the name. */
  private static boolean mayHide(Zones zones, Zone zone, byte[] name, int length) {
    Claim claim = zones.claim(name, 0, length);
    if (claim == null) {
      return false;
    }
    String origin = zone.info().origin();
    // A local or built-in zone stands among names whose cuts only their holder knows.
    boolean standsIn = !origin.equals(claim.island());
    return switch (claim.state()) {
      case LISTED, MERGED, VACANT -> false;
      case UNLISTED, MOVED, AWAITED -> standsIn && !claim.island().equals(Claim.NOBODY);
      case UNCHARTED, VOUCHED ->
          standsIn
              || claim.suffix().equals(zone.apex())
              || zones.confirmedAt(origin) == Zones.ALWAYS;
      // An area's wildcard is vacant once all of its sites are known.
      case AREA ->
          claim.suffix().isWithin(zone.apex())
              && zones.confirmedAt(origin) == Zones.ALWAYS
              && zones.claim(wildcard(claim.suffix())) != null;
    };
  }

  private static Name wildcard(Name area) {
    return Name.fromWire(new ByteWriter().u8(1).u8('*').raw(area.wire()).toBytes());
  }
}
