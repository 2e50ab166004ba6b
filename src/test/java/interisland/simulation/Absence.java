package interisland.simulation;

import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A new plan gives the islands a way round one of their hubs, which then goes away for some days.
 * The others must get each other's changes meanwhile, and all must converge once it is back.
 */
final class Absence {
  private enum Kind {
    /** Its contacts end, and begin again. */
    PLANNED,
    CUT_OFF,
    FULL_DISKS
  }

  /** Time for the plan to spread. */
  private static final long NOTICE_MS = World.DAY;

  private static final int MOST_HOURS = 8;

  private final Trial trial;
  private final World world;
  private final List<Contact> plan = new ArrayList<>();

  Absence(Trial trial) {
    this.trial = trial;
    world = trial.world;
    world.federation().contacts().stream().map(Absence::forEver).forEach(plan::add);
  }

  void play() {
    List<Site> hubs = world.sites().stream().filter(this::isHub).toList();
    if (hubs.isEmpty()) {
      return;
    }
    new Convergence(trial).await(() -> {});
    Site hub = trial.layout.workload.pick(hubs);
    List<Site> others = world.sites().stream().filter(site -> !site.equals(hub)).toList();
    Kind kind = trial.layout.workload.pick(List.of(Kind.values()));
    long from = world.now() + NOTICE_MS;
    long until = from + world.random.nextLong(2 * World.DAY, 14 * World.DAY);
    linkRound(hub, others);
    publish(
        plan.stream()
            .flatMap(
                contact ->
                    kind == Kind.PLANNED
                            && List.of(contact.from(), contact.to()).contains(hub.name())
                        ? contact.without(from, until).stream()
                        : Stream.of(contact))
            .toList());
    skipTo(from);

    trial.referee.note(hub.name() + " is away: " + kind);
    setAway(hub, kind, true);
    trial.load(2000, false);
    awaitChanges(others);
    skipTo(until);
    trial.referee.note(hub.name() + " is back");
    setAway(hub, kind, false);
    trial.load(2000, false);
    // After so long a silence, parties try again only hours apart, so the hours are hurried.
    long[] polls = {0};
    new Convergence(trial).await(() -> world.skip(++polls[0] % 10 == 0 ? World.HOUR : 0));
  }

  private boolean isHub(Site site) {
    Routes routes = new Routes(plan);
    List<String> islands = world.sites().stream().map(Site::name).toList();
    return islands.stream()
        .filter(origin -> !origin.equals(site.name()))
        .flatMap(
            origin ->
                islands.stream()
                    .flatMap(island -> routes.upstream(origin, island, islands::contains).stream()))
        .anyMatch(site.name()::equals);
  }

  /** The new contacts have an end, so feeds still prefer the hub. */
  private void linkRound(Site hub, List<Site> others) {
    for (int i = 1; i < others.size(); i++) {
      String one = others.get(i - 1).name();
      String other = others.get(i).name();
      if (new Routes(plan).route(one, other, world.now(), 0, Set.of(hub.name())).isEmpty()) {
        var hours = new Blueprint.Hours(0, Layout.PLAN_MS, 0, Layout.PLAN_MS);
        long rate = (long) (1_000_000 / world.speed);
        List<NoisyContact> added =
            new Blueprint()
                .link(one, other, hours, rate, (long) (100 * world.speed), Noise.NONE)
                .contacts;
        world.space.open(added);
        added.forEach(noisy -> plan.add(noisy.contact()));
      }
    }
  }

  private void publish(List<Contact> contacts) {
    trial.requests.namesMayGo = true; // a hub that is no longer one gives up whole zones
    var authority = world.sites().getFirst().voters().getFirst().gateway().island();
    world.await(authority.state().propose(new DirectoryCommand.SetPlan(contacts, false)));
    new Convergence(trial).await(() -> {});
  }

  private void setAway(Site hub, Kind kind, boolean away) {
    if (kind == Kind.CUT_OFF) {
      world.space.cutOff(hub.name(), away);
    } else if (kind == Kind.FULL_DISKS) {
      hub.machines().forEach(each -> each.disk.setFreeBytes(away ? 100 << 20 : 1L << 40));
    }
  }

  private void awaitChanges(List<Site> sites) {
    for (int hour = 0; hour < MOST_HOURS && lacking(sites).isPresent(); hour++) {
      world.run(5000);
      world.skip(World.HOUR);
    }
    if (!world.runUntil(() -> lacking(sites).isEmpty(), Convergence.usualMs(world))) {
      throw new Violation(Invariant.P4_EVERY_SERIAL_IN_ORDER, lacking(sites).orElseThrow());
    }
  }

  private Optional<String> lacking(List<Site> sites) {
    for (Site site : sites) {
      var island = site.voters().getFirst().gateway().island();
      for (ZoneModel zone : trial.layout.model.zones) {
        Zone held = island.state().view().zones().get(zone.apex);
        if (sites.contains(world.site(zone.origin))
            && ZonePattern.anyMatches(island.feeds().status().patterns(), zone.apex)
            && (held == null
                || !zone.head()
                    .equals(zone.version(held.head().epoch(), held.head().sequence())))) {
          return Optional.of(site.name() + " lacks " + zone.head() + " while a hub is away");
        }
      }
    }
    return Optional.empty();
  }

  private void skipTo(long time) {
    world.sites().forEach(site -> trial.hosts(site).holders.collect(site.voters().getFirst()));
    world.run(50);
    world.skip(Math.max(0, time - world.now()));
  }

  private static Contact forEver(Contact old) {
    return new Contact(
            old.from(),
            old.to(),
            old.startMs(),
            old.endMs(),
            old.everyMs() == 0 ? old.endMs() - old.startMs() : old.everyMs(),
            old.bitsPerSecond(),
            old.delayMs(),
            old.endDelayMs())
        .on(old.channelOrOnly());
  }
}
