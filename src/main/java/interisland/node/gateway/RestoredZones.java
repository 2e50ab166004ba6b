package interisland.node.gateway;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.node.gateway.Restoration.Renewed;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.zones.LastUpdates;
import interisland.zone.Behind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Overrides;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a restored island's own zones their serials in the new epoch. */
final class RestoredZones {
  private RestoredZones() {}

  /** Refuses an operator's serial for a zone that the island does not have. */
  static void check(IslandState state, Map<Name, Integer> chosen) {
    Set<Name> unknown = new TreeSet<>(chosen.keySet());
    inAnyOrder(state).forEach(zone -> unknown.remove(zone.apex()));
    if (!unknown.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "a serial is given for " + unknown + ", no zone of " + state.island());
    }
  }

  /** Once the epoch has begun. See {@link Restoration} for the leap and the chosen serials. */
  static List<Renewed> renew(
      Island made, int leap, Map<Name, Integer> chosen, ReplacedSerials replaced) {
    IslandState state = made.state();
    Leaps leaps = new Leaps(state, made.ledger());
    OwnSerials serials = new OwnSerials(state, made.ledger());
    inAnyOrder(state)
        .filter(zone -> SerialGuard.isNumberedBy(state.island(), zone))
        .forEach(new LastUpdates(state.store())::reassess);
    Map<Name, Integer> ceilings = new HashMap<>();
    if (replaced.damaged()) {
      ceilings.putAll(leaps.ceilings());
      ceilings.keySet().retainAll(inAnyOrder(state).map(Zone::apex).collect(Collectors.toSet()));
    }
    long now =
        leaps.restore(
            replaced.damaged() ? replaced.widen(leap, leaps.leastLeap(ceilings.keySet())) : leap);
    List<Zone> sorted = whole(state);
    List<Zone> byCeiling =
        sorted.stream()
            .filter(zone -> (leap == 0 || replaced.damaged()) && !chosen.containsKey(zone.apex()))
            .filter(zone -> !made.suffixes().isOutdated(zone.apex()))
            .toList();
    Map<Name, Integer> stated = new HashMap<>(chosen);
    stated.putAll(replaced.pass(byCeiling, leaps, ceilings));
    Zones passed = state.zones().snapshot();
    List<Renewed> renewed =
        sorted.stream()
            .map(zone -> requireNonNull(passed.get(zone.apex())))
            .map(
                zone -> {
                  Integer given = stated.get(zone.apex());
                  if (given != null) {
                    leaps.choose(zone, given);
                  }
                  // An outdated zone is never served, and must stay the version that a deed names.
                  boolean frozen = given == null && made.suffixes().isOutdated(zone.apex());
                  int next = frozen ? serial(zone) : leaps.renew(zone, given, now);
                  // A primary must confirm the zone that follows it, and a signer sign it anew.
                  boolean followed = !SerialGuard.isNumberedBy(state.island(), zone);
                  ZoneInfo info =
                      zone.info()
                          .with(Behind.SERIAL, !followed && serials.hold(zone.apex()) != null)
                          .with(Behind.PRIMARY, followed);
                  beginHistory(made, zone, next, info);
                  return new Renewed(zone.apex(), serial(zone), next);
                })
            .toList();
    made.outside().renumber(zone -> leaps.renew(zone, null, now));
    Zone overrides = Overrides.zone(state.zones().snapshot());
    if (overrides != null) {
      Overrides.advance(state.zones(), leaps.renew(overrides, null, now));
    }
    return renewed;
  }

  /**
   * A new history has a new digest, which would vouch for whatever the backup holds. So a zone that
   * does not fit its old digest keeps that, and is withheld until it is replaced.
   */
  private static void beginHistory(Island made, Zone zone, int serial, ZoneInfo info) {
    long epoch = made.state().epoch();
    Ledger.Copy held = Ledger.Copy.of(zone);
    Ledger.Copy renewed = held.withSerial(serial);
    boolean sound = Arrays.equals(held.digest(), zone.head().digest());
    byte[] digest = sound ? renewed.digest() : zone.head().digest();
    made.ledger()
        .install(
            new Ledger.Copy(renewed.built(), digest),
            info,
            new Head(epoch, 0, new byte[0], digest));
    if (!sound) {
      made.state().zones().setUnsound(zone.apex(), true);
    }
  }

  static Zone withSerial(Zone zone, int serial) {
    return zone.withSoa(Serials.with(requireNonNull(zone.soa()), serial));
  }

  /** The island's own whole zones, in order. */
  static List<Zone> whole(IslandState state) {
    return inAnyOrder(state).sorted(Comparator.comparing(Zone::apex)).toList();
  }

  static Stream<Zone> inAnyOrder(IslandState state) {
    return state.zones().snapshot().all().stream()
        .filter(zone -> zone.whole() && zone.info().origin().equals(state.island()));
  }

  static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
