package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Routes;
import interisland.node.config.Scenario.NoisyContact;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The bytes that no protocol of ours could spare each link, and so the least time that they take.
 * It counts what was written and who holds it, and never what was sent.
 */
final class Cargo {
  /** Headers and seals add at least this much to a full packet's data. */
  private static final double FRAMING = 1.1;

  private final World world;
  private final List<NoisyContact> contacts = new ArrayList<>();
  private final Routes routes;
  private final Map<Leg, Long> bytes = new HashMap<>();

  Cargo(World world) {
    this.world = world;
    world.space.directions().forEach(direction -> contacts.addAll(direction.contacts));
    routes = new Routes(contacts.stream().map(NoisyContact::contact).toList());
  }

  /**
   * Notes new records at one name. A link with no way round it must carry them once for all the
   * whole replicas behind it, and once for each partial replica that holds the name.
   */
  void add(ZoneModel zone, Name owner, List<Rr> records) {
    long size = records.stream().mapToLong(record -> record.data().length).sum();
    for (Leg leg : contacts.stream().map(Cargo::leg).distinct().toList()) {
      List<Zone> behind =
          world.sites().stream()
              .filter(site -> !site.name().equals(zone.origin) && isOnlyWay(leg, zone.origin, site))
              .flatMap(
                  site ->
                      site.voters().getFirst().gateway().fence().latest().zones().all().stream())
              .filter(held -> held.apex().equals(zone.apex))
              .toList();
      long copies =
          behind.stream().filter(held -> !held.whole() && held.verdict(owner) != null).count()
              + (behind.stream().anyMatch(Zone::whole) ? 1 : 0);
      bytes.merge(leg, copies * size, Long::sum);
    }
  }

  /** How long the fullest link needs from now, with its loss, on the nodes' timers. */
  long leastMs() {
    return bytes.keySet().stream().mapToLong(this::leastMs).max().orElse(0);
  }

  private long leastMs(Leg leg) {
    double loss =
        contacts.stream()
            .filter(each -> leg(each).equals(leg))
            .mapToDouble(
                each ->
                    1
                        - (1 - each.noise().loss())
                            * (1 - each.noise().fades().share())
                            * shareOfRate(each))
            .min()
            .orElseThrow();
    long sent = (long) (bytes.getOrDefault(leg, 0L) * FRAMING / (1 - loss));
    return routes
        .plan()
        .carry(leg.from(), leg.to(), world.now(), sent)
        .map(hop -> (long) ((hop.arrivalMs() - world.now()) / world.speed))
        .orElse(0L);
  }

  private static double shareOfRate(NoisyContact noisy) {
    return Math.min(
        1, (double) noisy.noise().modem().bitsPerSecond() / noisy.contact().bitsPerSecond());
  }

  private boolean isOnlyWay(Leg leg, String origin, Site site) {
    return routes.routeWithout(origin, site.name(), world.now(), Set.of(leg)).isEmpty();
  }

  private static Leg leg(NoisyContact noisy) {
    return new Leg(noisy.contact().from(), noisy.contact().to());
  }
}
