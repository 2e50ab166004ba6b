package interisland.replication.partial.ask;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.ReplySection;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.MergedNames;
import interisland.zone.lookup.UnknownCuts;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Finds the zone and the island from which a missing name must come. Any thread may call. */
public final class Misses {
  private Misses() {}

  /** The zone that a missing name must come into. */
  public static @Nullable Zone source(Zones zones, Name anchor) {
    Zone zone = zones.enclosing(anchor);
    if (zone == null) {
      return MergedNames.beyond(zones, anchor);
    }
    boolean shown = !zone.info().withheld();
    Zone resolver = shown ? Delegations.resolving(zones, zone, anchor) : null;
    return resolver == null ? zone : resolver;
  }

  /**
   * What a verdict that has taken effect in this zone means for the name's tickets. It confirms
   * nothing while another zone denies the name here, since that zone has yet to hear of a new cut
   * or of its own end. Nor does an apex's own zone confirm that another origin has no cut for it.
   */
  static Arrival arrival(StateContext replica, Name apex, Name name) {
    Zones zones = replica.zones().snapshot();
    Zone above = apex.equals(name) ? uncut(zones, name) : null;
    if (above != null && !above.info().origin().equals(islandOf(zones, name))) {
      return Arrival.OTHER;
    }
    Zone shown = source(zones, name);
    Verdict other = shown == null || shown.apex().equals(apex) ? null : shown.verdict(name);
    return other != null && other.kind() == Verdict.Kind.ABSENT ? Arrival.OTHER : Arrival.REPLY;
  }

  /** Whether the name is here, and will show as soon as its zone has caught up. */
  public static boolean isWithheld(@Nullable Zone zone, Name name) {
    return zone != null
        && zone.info().withheld()
        && (zone.whole() || (zone.verdict(name) != null && !mayNeverBeSealed(zone)));
  }

  /**
   * Whether a withheld replica may never get a seal, so that a miss must ask. A restore cannot ask
   * about the history of a replica with no check, such as a resolver's, and its origin says nothing
   * of it if all its names have gone to other zones.
   */
  private static boolean mayNeverBeSealed(Zone zone) {
    return zone.soa() != null && !zone.info().barred() && ReplySection.check(zone.head()) == 0;
  }

  /**
   * The name whose zone is missed: for the DS set of an apex, the zone above. For a type that a
   * caveat says is lacking, it is that caveat's name, so that nobody is asked.
   */
  public static Name anchor(Zones zones, Name name, int type) {
    Name mark = UnknownCuts.awaitedType(zones, name, type);
    if (mark != null) {
      return mark;
    }
    return type == Type.DS
            && (Delegations.missesParent(zones, name) || uncut(zones, name) != null)
            && isSettled(zones, name)
        ? name.parent()
        : name;
  }

  /** The zone above, if the name is an apex for which that zone shows no cut. */
  private static @Nullable Zone uncut(Zones zones, Name name) {
    boolean apex = !name.isRoot() && zones.get(name) != null && !isAwaited(zones, name);
    Zone parent = apex ? zones.enclosing(name.parent()) : null;
    Verdict verdict = parent == null ? null : parent.verdict(name);
    return verdict == null
            || (verdict.kind() == Verdict.Kind.DELEGATED
                && verdict.records().getFirst().owner().equals(name))
        ? null
        : parent;
  }

  /**
   * Whether an apex needs nothing more from its own zone. A refusal ends all of a name's tickets,
   * so no name is awaited from two zones at once.
   */
  private static boolean isSettled(Zones zones, Name apex) {
    Zone zone = zones.get(apex);
    return zone == null ? !zones.isUnlisted(apex.wire(), 0, apex.length()) : shows(zone, apex);
  }

  private static boolean shows(Zone zone, Name name) {
    return !zone.info().withheld() && zone.verdict(name) != null;
  }

  /**
   * Whether the name is denied here but for {@link UnknownCuts}, which no reply would settle. It
   * may be private, and is not asked for.
   */
  public static boolean awaitsCuts(Zones zones, Name anchor) {
    Zone zone = UnknownCuts.doubtedZone(zones, anchor);
    return (zone != null
            && (zone.whole() || zones.confirmedAt(zone.info().origin()) == Zones.ALWAYS))
        || UnknownCuts.awaitsCaveat(zones, anchor);
  }

  /** Whether the name's zone is unknown or between two origins, so there is nobody to ask yet. */
  public static boolean isAwaited(Zones zones, Name anchor) {
    if (awaitsCuts(zones, anchor)) {
      return true;
    }
    Claim claim = zones.claim(anchor);
    Zone zone = zones.enclosing(anchor);
    if (claim == null || zone == null) {
      return claim != null && claim.awaited();
    }
    // A whole copy from before the move holds its place for now.
    return zone.whole()
        && zone.info().withheld()
        && (claim.awaited() || !claim.island().equals(zone.info().origin()));
  }

  public static @Nullable String islandOf(Zones zones, Name anchor) {
    Zone zone = zones.enclosing(anchor);
    Claim claim = zones.claim(anchor);
    return zone != null && !awaitsCuts(zones, anchor)
        ? zone.info().origin()
        : claim != null ? claim.island() : null;
  }
}
