package interisland.replication.partial.serve;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.partial.wire.Comparison;
import interisland.replication.partial.wire.ZoneLists;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.MergedNames;
import interisland.zone.lookup.ProvedVerdicts;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An origin's own zones, as far as other islands may know of them.
 *
 * @param parksWildcards whether a wildcard's name waits for a caveat. A hub at 0.7 would stop a
 *     whole zone for such a request.
 */
record OwnOffer(
    StateContext replica,
    Ledger ledger,
    ZoneLists lists,
    Supplier<NameResolver> resolvers,
    boolean parksWildcards)
    implements Offer {
  @Override
  public String origin() {
    return replica.island();
  }

  @Override
  public long epoch() {
    return replica.epoch();
  }

  @Override
  public long lastList() {
    return lists.lastList(origin());
  }

  @Override
  public boolean has(Zone zone) {
    return zone.info().origin().equals(replica.island())
        && !lists.isHidden(zone.apex())
        && !lists.isClosed(zone.apex());
  }

  /** A zone is held back after a restore or a new founding. */
  @Override
  public boolean isHeldBack(Zone zone) {
    return zone.info().unsound() || SerialGuard.isHeldBack(replica.island(), zone);
  }

  @Override
  public boolean isClosed(Name name) {
    return lists.isClosed(name) && (parksWildcards || !lists.isClosedOnlyToWildcard(name));
  }

  @Override
  public long closedVersion() {
    return lists.closedVersion() << 1 | (parksWildcards ? 1 : 0);
  }

  @Override
  public boolean isElsewhere(Name name) {
    return lists.isElsewhere(name);
  }

  /**
   * What other islands may be told of a name in an own zone. A site's resolver can usually see the
   * hidden zones, so what it says of their names is never told.
   */
  @Override
  public @Nullable Verdict verdictToTell(Zone zone, Name name) {
    if (isHeldBack(zone) || (!zone.whole() && lists.isClosed(name))) {
      return null;
    }
    Zones zones = replica.zones().snapshot();
    if (zone.whole()) {
      return verdictOfWhole(zones, zone, name);
    }
    return isOfHiddenZone(zones, name) ? resolver().denial(zone.apex(), name) : zone.verdict(name);
  }

  @Override
  public boolean isToldAsHeld(Zone zone, Name name) {
    return !isHeldBack(zone) && !isOfHiddenZone(replica.zones().snapshot(), name);
  }

  private boolean isOfHiddenZone(Zones zones, Name name) {
    Zone nearest = zones.enclosing(name);
    Claim claim = nearest == null ? zones.claim(name) : null;
    // An awaited zone that is not hidden is closed.
    return nearest == null
        ? claim != null && claim.awaited()
        : isHidden(nearest) || isInAbsentHiddenZone(name, nearest);
  }

  static @Nullable Verdict verdictOfWhole(Zones zones, Zone zone, Name name) {
    return isBeyondSuffix(zones, zone, name) && !MergedNames.has(zone, name)
        ? new Verdict(Verdict.Kind.ABSENT, List.of(), List.of())
        : ProvedVerdicts.of(zone, name);
  }

  /**
   * Whether the zone is a catch-all above the name's suffix, and has or makes up records for it.
   */
  private static boolean isBeyondSuffix(Zones zones, Zone zone, Name name) {
    Claim claim = LocalZones.CATCH_ALLS.contains(zone.apex()) ? zones.claim(name) : null;
    return claim != null
        && claim.listed()
        && claim.suffix().length() > zone.apex().length()
        && requireNonNull(zone.verdict(name)).kind() == Verdict.Kind.EXISTS;
  }

  /**
   * Whether the name is in a hidden zone that has been removed or is still to come. Such a zone
   * stays hidden.
   */
  private boolean isInAbsentHiddenZone(Name name, Zone nearest) {
    for (Name apex = name; apex.length() > nearest.apex().length(); apex = apex.parent()) {
      if (lists.isHidden(apex)
          && (lists.isHiddenByName(apex)
              || serials().wasRemoved(apex)
              || serials().isInherited(apex))) {
        return true;
      }
    }
    return false;
  }

  private boolean isHidden(Zone zone) {
    return zone.info().origin().equals(replica.island()) && lists.isHidden(zone.apex());
  }

  private OwnSerials serials() {
    return new OwnSerials(replica, ledger);
  }

  @Override
  public Lineage lineage(Zone zone) {
    return lists.lineageOfOwn(zone.apex(), zone.head().epoch());
  }

  @Override
  public long confirmedAt(Zone zone, boolean last) {
    return zone.info().credibleAt(replica.time());
  }

  @Override
  public NameResolver resolver() {
    return resolvers.get();
  }

  @Override
  public Comparison.Result compare(Name apex, @Nullable Zone zone, Comparison comparison) {
    return comparison.with(apex, zone, replica, ledger, lists);
  }
}
