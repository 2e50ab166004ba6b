package interisland.simulation;

import interisland.cluster.state.View;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.node.gateway.Island;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The zones that an origin adds, changes, hides and removes on both sides of a {@link Rollback}.
 * Each version has an address of its own, which tells its branch without a look at any stamp.
 *
 * <ul>
 *   <li>An island that has a version which the origin lost keeps it, and raises the alarm.
 *   <li>A zone that the origin hides, or removes though it has not forgotten it, is shown nowhere.
 *   <li>A zone that the lost branch did not touch goes on everywhere, with no order.
 * </ul>
 */
final class ForkedZones implements Story {
  private static final int ZONES = 12;

  /** The first so many exist when the disks are copied. */
  private static final int OLD_ZONES = 8;

  /** Zones from this one on are left alone on the branch that is lost. */
  private static final int UNTOUCHED_FROM = 5;

  private static final int CROWD = 20;
  private static final long LOOK_MS = 20;

  private enum Phase {
    COMMON,
    LOST,
    KEPT,
    ADOPTED
  }

  private record Replica(Site site, Name apex) {}

  private record Version(Name apex, long epoch, long sequence, @Nullable Rr soa) {
    static Version of(Zone zone) {
      return new Version(zone.apex(), zone.head().epoch(), zone.head().sequence(), zone.soa());
    }
  }

  /** A lost version that a replica was seen to hold, and its island's epoch then. */
  private record Sighting(long epoch, boolean whole) {}

  private final SideZones zones;
  private final Site origin;
  private final List<Name> apexes;
  private final Set<Rr> lost = new HashSet<>();

  /** The zones that were removed, hidden or published on the lost branch, and on the kept one. */
  private final Set<Name> relistedWhileLost = new HashSet<>();

  private final Set<Name> relistedSince = new HashSet<>();
  private final Map<Replica, Sighting> sightings = new LinkedHashMap<>();
  private final Map<Site, Bars.Place> looked = new HashMap<>();
  private final Map<Version, Zone> restoredVersions = new HashMap<>();
  private final Set<Replica> preloaded = new HashSet<>();
  private Phase phase = Phase.COMMON;
  private long originEpoch;
  private int serial = 1;

  ForkedZones(SideZones zones, Site origin) {
    this.zones = zones;
    this.origin = origin;
    apexes =
        IntStream.range(0, ZONES).mapToObj(i -> SideZones.name("z" + i + ".fork", origin)).toList();
    zones.world.outside.repeat(
        LOOK_MS,
        () -> {
          if (phase == Phase.KEPT) {
            lookAtOrigin();
          }
          abroad().forEach(this::look);
        });
  }

  /** Adds the old zones, and says which is still missing. */
  Optional<String> prepare() {
    List<Name> missing =
        apexes.subList(0, OLD_ZONES).stream()
            .filter(apex -> zones.own(origin, apex).isEmpty())
            .toList();
    for (Name apex : missing) {
      add(apex);
      subscribe(apex);
      zones.askAnywhere(www(apex));
    }
    return missing.stream().findFirst().map(apex -> apex + " cannot be added");
  }

  void copied() {
    phase = Phase.LOST;
    originEpoch = origin.voters().getFirst().gateway().island().state().epoch();
  }

  void rolledBack() {
    phase = Phase.KEPT;
  }

  void adopting() {
    phase = Phase.ADOPTED;
  }

  @Override
  public void order() {
    Name apex = zones.pick(apexes);
    int draw = zones.random.nextInt(12);
    if (draw < 3) {
      subscribe(apex);
    } else if (draw == 3) {
      addCrowd();
    } else if (isFree(apex) && zones.own(origin, apex).isEmpty()) {
      add(apex);
    } else if (isFree(apex) && (phase == Phase.KEPT || draw < 6)) {
      (phase == Phase.LOST ? relistedWhileLost : relistedSince).add(apex);
      List<ZonePattern> patterns = List.of(new ZonePattern(apex));
      zones.order(
          origin,
          draw % 2 == 0
              ? new OwnZoneCommand.Remove(apex)
              : isHidden(apex)
                  ? new FeedCommand.Publish(patterns)
                  : new FeedCommand.Hide(patterns));
    }
  }

  @Override
  public void use() {
    Name apex = zones.pick(apexes);
    if (isFree(apex) && zones.random.nextInt(3) == 0) {
      zones.write(origin, apex, newVersion(apex), () -> {});
    } else {
      zones.askAnywhere(www(apex));
    }
    if (phase == Phase.KEPT) {
      sightings.keySet().stream().filter(preloaded::add).findFirst().ifPresent(this::preload);
    }
  }

  /** Has an island that holds a lost version ask, in bulk, for a name of the kept branch. */
  private void preload(Replica replica) {
    Name name = kept(replica.apex);
    zones.write(origin, replica.apex, zones.newAddress(name), () -> {});
    zones.order(replica.site, new OutsideCommand.Preload(List.of(name), false));
  }

  private static Name kept(Name apex) {
    return Workload.below("kept", apex);
  }

  private boolean isFree(Name apex) {
    return phase != Phase.LOST || !isUntouched(apex);
  }

  private boolean isUntouched(Name apex) {
    return apexes.subList(UNTOUCHED_FROM, OLD_ZONES).contains(apex);
  }

  private void add(Name apex) {
    serial += 1000;
    zones.require(origin, apex, serial, newVersion(apex).toString());
  }

  /** Uses up many zone numbers, each in a log entry of its own. */
  private void addCrowd() {
    for (int i = 0; i < CROWD; i++) {
      Name apex = SideZones.name("crowd" + serial++ + ".fork", origin);
      zones.world.outside.schedule(5L * i, () -> zones.require(origin, apex, 1));
    }
  }

  private void subscribe(Name apex) {
    zones.order(
        zones.pick(abroad().toList()), new FeedCommand.Subscribe(List.of(new ZonePattern(apex))));
  }

  private Rr newVersion(Name apex) {
    Rr address = zones.newAddress(www(apex));
    if (phase == Phase.LOST) {
      lost.add(address);
    }
    return address;
  }

  private void look(Site site) {
    Island island = site.leader().map(leader -> leader.gateway().island()).orElse(null);
    if (island == null || phase == Phase.COMMON || phase == Phase.ADOPTED) {
      return;
    }
    View view = island.state().view();
    Bars.Place place = new Bars.Place(island.state().epoch(), view.position());
    if (place.compareTo(looked.getOrDefault(site, new Bars.Place(0, 0))) <= 0) {
      return;
    }
    looked.put(site, place);
    for (Name apex : apexes) {
      Replica replica = new Replica(site, apex);
      Zone zone = view.zones().get(apex);
      Sighting last = sightings.get(replica);
      if (zone != null && isLost(zone)) {
        zones.referee.require(
            isOfOneBranch(zone),
            Invariant.BRANCHES_ARE_NOT_MIXED,
            () -> site.name() + " holds names of both branches of " + apex);
        sightings.put(replica, new Sighting(place.epoch(), zone.whole()));
      } else if (last != null && mayLetGo(island, apex, last)) {
        sightings.remove(replica);
      } else if (last != null) {
        // A copy may take the place of names before anything shows the fork, if it is not shown.
        zones.referee.require(
            zone != null && zone.whole() && zone.info().withheld(),
            Invariant.FORGOTTEN_IS_NOT_REMOVED,
            () ->
                site.name()
                    + " let go of a version of "
                    + apex
                    + " that its origin had lost, for "
                    + zone);
      }
    }
  }

  /**
   * Whether a replica that has a lost address holds no name of another history. A restore can bring
   * that address back in a new epoch, where the replica must equal its origin.
   */
  private boolean isOfOneBranch(Zone replica) {
    Name apex = replica.apex();
    if (replica.head().epoch() == originEpoch) {
      Verdict kept = replica.verdict(kept(apex));
      return kept == null || kept.records().isEmpty();
    }
    Zone original = restoredVersions.get(Version.of(replica));
    return original == null
        || Stream.of(www(apex), kept(apex))
            .allMatch(
                name -> {
                  Verdict held = replica.verdict(name);
                  return held == null || held.records().equals(original.at(name));
                });
  }

  /** A version that comes and goes between two looks is missed, but a mix outlasts it. */
  private void lookAtOrigin() {
    for (Machine machine : origin.voters().stream().filter(Machine::serves).toList()) {
      for (Name apex : apexes) {
        Zone zone = machine.gateway().island().state().view().zones().get(apex);
        if (zone != null && zone.whole() && zone.head().epoch() != originEpoch) {
          restoredVersions.put(Version.of(zone), zone);
        }
      }
    }
  }

  private boolean isLost(Zone zone) {
    Verdict verdict = zone.verdict(www(zone.apex()));
    return verdict != null && verdict.records().stream().anyMatch(lost::contains);
  }

  /** Only a whole replica can be exported, and a hub holds one only while others want it. */
  private boolean mayLetGo(Island island, Name apex, Sighting last) {
    return phase == Phase.LOST
        || relistedWhileLost.contains(apex)
        || island.state().epoch() != last.epoch
        || isOriginRestored()
        || (last.whole
            ? !ZonePattern.anyMatches(island.feeds().status().patterns(), apex)
            : relistedSince.contains(apex));
  }

  private boolean isOriginRestored() {
    return origin.voters().getFirst().gateway().island().state().epoch() != originEpoch;
  }

  /**
   * Once faults have stopped, and before any adoption: says which island has yet to get it right.
   */
  Optional<String> misjudged() {
    if (phase != Phase.KEPT || isOriginRestored()) {
      return Optional.empty();
    }
    if (!zones.world.sites().stream()
        .flatMap(site -> site.voters().stream())
        .allMatch(Machine::serves)) {
      return Optional.of("not all members serve");
    }
    for (Replica replica : sightings.keySet()) {
      Machine machine = replica.site.voters().getFirst();
      if (!relistedWhileLost.contains(replica.apex)
          && !isRestoredSince(replica)
          && machine.alarms().active().stream()
              .noneMatch(alarm -> alarm.kind().equals("forked-history"))) {
        return Optional.of(machine + " raises no alarm for " + replica.apex);
      }
    }
    return apexes.stream().flatMap(apex -> misjudged(apex).stream()).toList().stream().findFirst();
  }

  private boolean isRestoredSince(Replica replica) {
    return replica.site.voters().getFirst().gateway().island().state().epoch()
        != sightings.get(replica).epoch;
  }

  private Optional<String> misjudged(Name apex) {
    boolean remembered = apexes.indexOf(apex) < OLD_ZONES && !relistedWhileLost.contains(apex);
    if (isHidden(apex) || (remembered && zones.own(origin, apex).isEmpty())) {
      return shownAbroad(apex);
    }
    return isUntouched(apex) ? zones.owedEverywhere(origin, apex, www(apex)) : Optional.empty();
  }

  private Optional<String> shownAbroad(Name apex) {
    for (Machine machine : abroad().flatMap(site -> site.voters().stream()).toList()) {
      Zone zone = machine.gateway().island().state().view().zones().get(apex);
      if (zone != null && zone.soa() != null && !zone.info().withheld()) {
        return Optional.of(machine + " still shows " + apex + ", which its origin has given up");
      }
    }
    return Optional.empty();
  }

  /** After the adoption, every island has what the origin has. */
  @Override
  public Optional<String> owed() {
    return apexes.stream()
        .map(
            apex ->
                isHidden(apex) || zones.own(origin, apex).isEmpty()
                    ? shownAbroad(apex)
                    : zones.owedEverywhere(origin, apex, www(apex)))
        .flatMap(Optional::stream)
        .toList()
        .stream()
        .findFirst();
  }

  private boolean isHidden(Name apex) {
    return zones.island(origin).filter(island -> island.feeds().isHidden(apex)).isPresent();
  }

  private Stream<Site> abroad() {
    return zones.world.sites().stream().filter(site -> !site.equals(origin));
  }

  private static Name www(Name apex) {
    return Workload.below("www", apex);
  }
}
