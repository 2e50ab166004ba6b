package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.zone.Admission;
import interisland.zone.Caveat;
import interisland.zone.Claim;
import interisland.zone.TypeMark;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A zone denies a name only if no other zone can lie between them, and no {@link Caveat} does.
 * Otherwise the name misses, until the claim over it changes or the caveat ends. Any thread may
 * call.
 *
 * <p>A wildcard's answer rests on the name's absence too, and the denial of a type on that type's.
 */
public final class UnknownCuts {
  static final int SCRATCH_BYTES = TypeMark.BYTES + Name.MAX_BYTES;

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
    if (!hasCaveat(zones, zone, name.wire(), name.length(), 0, listed)) {
      return false;
    }
    Zone source = zone == null ? MergedNames.beyond(zones, name) : zone;
    if (source == null || TypeMark.is(name)) {
      return true;
    }
    Verdict verdict = source.verdict(name);
    return verdict != null
        && (zone == null
            ? !MergedNames.has(source, name)
            : restsOnLack(zones, zone, name, verdict, listed));
  }

  /** Whether a wildcard answers the name, for those who do not see the hidden zones. */
  public static boolean isFromWildcard(Zones zones, Name name, Predicate<Name> hidden) {
    Zone zone = answering(zones, name, hidden);
    Verdict verdict = zone == null ? null : zone.verdict(name);
    return verdict != null && Wildcards.encloser(requireNonNull(zone), name, verdict) > 0;
  }

  /** Whether the name lies under a caveat, so that its origin may leave a request unanswered. */
  public static boolean isUnderCaveat(Zones zones, Name name) {
    Zone zone = answering(zones, name, _ -> false);
    return hasCaveat(zones, zone, name.wire(), name.length(), 0, _ -> true);
  }

  /** The {@link TypeMark} for which a held name's type misses, if it does. */
  public static @Nullable Name awaitedType(Zones zones, Name name, int type) {
    Zone zone = zones.enclosing(name);
    Verdict verdict = zone == null ? null : zone.verdict(name);
    if (zone == null
        || verdict == null
        || verdict.kind() != Verdict.Kind.EXISTS
        || Admission.has(verdict.records(), type)
        || Admission.has(verdict.records(), Type.CNAME)) {
      return null;
    }
    int encloser = Wildcards.encloser(zone, name, verdict);
    return typeMark(
        zones, zone, name.wire(), name.length(), encloser, type, new byte[SCRATCH_BYTES]);
  }

  /**
   * The mark that keeps the zone from denying a type at a name, if one does. A name that is to
   * become an alias may get any type.
   *
   * @param encloser the length of the name above the wildcard that answers this one, or 0
   * @param scratch of {@link #SCRATCH_BYTES}
   */
  static @Nullable Name typeMark(
      Zones zones, Zone zone, byte[] name, int length, int encloser, int type, byte[] scratch) {
    if (type == Type.SOA || type == Type.ANY) {
      return null;
    }
    System.arraycopy(name, 0, scratch, TypeMark.BYTES, length);
    int end = TypeMark.BYTES + length;
    int owner = 0;
    if (encloser > 0 && encloser <= length - 2) {
      // The wildcard's name takes the place of the one that it stands for.
      owner = length - encloser - 2;
      scratch[TypeMark.BYTES + owner] = 1;
      scratch[TypeMark.BYTES + owner + 1] = '*';
    }
    for (int at = owner;
        length - at >= zone.apex().length();
        at += scratch[TypeMark.BYTES + at] + 1) {
      // The marks of the type and of an alias, with the names below and, at the owner, without.
      for (int form = 0; form < (at == owner ? 4 : 2); form++) {
        TypeMark.write(scratch, at, form % 2 == 0 ? type : Type.CNAME, form < 2);
        List<Caveat> caveats = zones.caveatsAt(scratch, at, end);
        for (int i = 0; i < caveats.size(); i++) {
          if (hasSay(zones, zone, name, length, caveats.get(i))) {
            return caveats.get(i).name();
          }
        }
      }
    }
    return null;
  }

  /** Whether a name that is in no zone may yet get one. */
  static boolean awaitsZone(Zones zones, byte[] name, int length) {
    return hasCaveat(zones, null, name, length, 0, _ -> true);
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
        || ((kind == Verdict.Kind.ABSENT || kind == Verdict.Kind.EXISTS)
            && hasCaveat(zones, zone, name, length, 0, _ -> true)
            && restsOnLack(zones, zone, Name.fromWire(name, 0)));
  }

  private static boolean restsOnLack(Zones zones, Zone zone, Name name) {
    return restsOnLack(zones, zone, name, requireNonNull(zone.verdict(name)), _ -> true);
  }

  /** For a name under a caveat: whether it is denied, or a wildcard above the caveat answers it. */
  private static boolean restsOnLack(
      Zones zones, Zone zone, Name name, Verdict verdict, Predicate<Name> counts) {
    int encloser = Wildcards.encloser(zone, name, verdict);
    return verdict.kind() == Verdict.Kind.ABSENT
        || (encloser > 0
            && (hasCaveat(zones, zone, name.wire(), name.length(), encloser, counts)
                || stopsWildcards(zones, zone, name, counts)));
  }

  private static boolean stopsWildcards(Zones zones, Zone zone, Name name, Predicate<Name> counts) {
    Name mark = TypeMark.ofWildcards(zone.apex());
    return zones.caveatsAt(mark.wire(), 0, mark.length()).stream()
        .anyMatch(
            each -> hasSay(zones, zone, name.wire(), name.length(), each) && counts.test(mark));
  }

  private static boolean isUnsafe(Zones zones, Zone zone, Verdict.Kind kind, byte[] name) {
    return kind == Verdict.Kind.ABSENT || isGuess(zones, zone, kind, Name.fromWire(name, 0));
  }

  /** Whether a caveat lies at or above the name, at a name of more than so many bytes. */
  private static boolean hasCaveat(
      Zones zones,
      @Nullable Zone zone,
      byte[] name,
      int length,
      int below,
      Predicate<Name> counts) {
    int shortest = Math.max(below + 1, zone == null ? 1 : zone.apex().length());
    for (int at = 0; length - at >= shortest; at += name[at] + 1) {
      List<Caveat> caveats = zones.caveatsAt(name, at, length);
      for (int i = 0; i < caveats.size(); i++) {
        if (hasSay(zones, zone, name, length, caveats.get(i))
            && counts.test(caveats.get(i).name())) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Only the name's holder has a say, and only over its own zones, the built-in ones, and names
   * that are in no zone.
   */
  private static boolean hasSay(
      Zones zones, @Nullable Zone zone, byte[] name, int length, Caveat caveat) {
    String origin = zone == null ? LocalZones.ORIGIN : zone.info().origin();
    Claim claim = zones.claim(name, 0, length);
    return claim != null
        && claim.island().equals(caveat.island())
        && (zone != null || caveat.name().isWithin(claim.suffix()))
        && (origin.equals(caveat.island()) || origin.equals(LocalZones.ORIGIN));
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
