package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.store.DamagedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** One seed's run: a drawn federation under load and faults, then calm until all has converged. */
final class Trial {
  /** How much a run did, so that one which checks nothing shows. */
  record Tally(
      long trace,
      long millis,
      long faults,
      long answers,
      long stale,
      long timed,
      long updates,
      long tickets,
      long requests,
      long relayed,
      long sharedPayloads) {}

  /** Multiples of this go on to a year's {@link Exile}. */
  static final int EXILE_EVERY = 50;

  /** One seed in so many draws each {@link Story}. */
  private static final int STORY_ODDS = 4;

  /**
   * Seven seeds in so many go on to {@link Extremes}, two to a {@link Blackout}, three to an {@link
   * Absence}, two to a {@link Shuffle}, two to {@link Turns}, two to a {@link Conjunction}, and two
   * to {@link Rationing}.
   */
  private static final int EXTREMES_EVERY = 25;

  /** So many of those seeds end with a {@link Rollback}, once all else has been judged. */
  private static final int ROLLBACKS = 3;

  /** In one seed of so many, only the authority answers as a hub. */
  private static final int UNTRUSTING_EVERY = 7;

  /** In one seed of so many, every deed's papers travel apart from it, as long ones do. */
  private static final int LONG_PAPERS_EVERY = 3;

  final Set<String> trustedHubs;
  final Layout layout;
  final World world;
  final Referee referee;
  final Histories histories;
  final Requests requests;
  final Faults faults;
  final Operator operator;
  final GivenSerials givenSerials;
  final Resumption resumption;
  final List<Story> stories = new ArrayList<>();
  private final SideZones sideZones;
  private final Map<Site, Hosts> hosts = new LinkedHashMap<>();
  private final List<Agreement> agreements = new ArrayList<>();
  private final RandomGenerator random;
  private final long seed;
  private int bulkLeft;
  private boolean loaded;

  Trial(long seed, Consumer<String> log) {
    layout = new Layout(new SplittableRandom(~seed), seed % 4 == 3, hasTightCaps(seed));
    world = new World(layout.blueprint, seed);
    random = world.random;
    referee = new Referee(world, log);
    histories = new Histories(world, layout, referee);
    requests = new Requests(world, layout.model, referee);
    SourceChanges.watch(world, referee);
    faults = new Faults(this, seed);
    givenSerials = new GivenSerials(referee);
    histories.isAtCeilings = givenSerials::isAtCeilings;
    operator = new Operator(this);
    resumption = new Resumption(this);
    this.seed = seed;
    bulkLeft = layout.bulky ? 2 : 0;
    for (Site site : world.sites()) {
      Hosts its = new Hosts(site, layout, referee, () -> faults.mostClockErrorMs);
      its.holders.shown = () -> faults.promised(site);
      its.holders.namesMayGo = () -> requests.namesMayGo;
      its.awaitsResume = () -> resumption.isAwaited(site);
      its.inDoubt = () -> resumption.isInDoubt(site);
      hosts.put(site, its);
      agreements.add(new Agreement(site, referee));
      if (seed % 4 == 1) {
        Reloading.begin(site);
      }
    }
    // The stories have a generator of their own, so a seed that draws none is not changed by them.
    sideZones = new SideZones(this, new SplittableRandom(seed).split());
    Servers servers = new Servers(sideZones);
    for (Supplier<Story> story :
        List.<Supplier<Story>>of(
            () -> new Move(sideZones),
            () -> new Hiding(sideZones),
            () -> new Catalog(sideZones, servers),
            () -> new Overriding(sideZones),
            () -> new Delegating(sideZones),
            () -> new Filing(this, sideZones, sideZones.pick(world.sites())))) {
      if (sideZones.random.nextInt(STORY_ODDS) == 0) {
        stories.add(story.get());
      }
    }
    SplittableRandom forGivingUp = new SplittableRandom(seed ^ 0x6176655570L);
    if (forGivingUp.nextInt(STORY_ODDS) == 0) {
      stories.add(new GivingUp(new SideZones(this, forGivingUp)));
    }
    SplittableRandom forCarrying = new SplittableRandom(seed ^ 0x6361727279L);
    if (forCarrying.nextInt(STORY_ODDS) == 0) {
      stories.add(new Carrying(new SideZones(this, forCarrying), requests));
    }
    SplittableRandom forConfirming = new SplittableRandom(~seed);
    if (forConfirming.nextInt(STORY_ODDS) == 0) {
      stories.add(new Confirming(new SideZones(this, forConfirming)));
    }
    SplittableRandom forCovering = new SplittableRandom(seed).split().split().split();
    if (forCovering.nextInt(STORY_ODDS) == 0) {
      stories.add(new Covering(new SideZones(this, forCovering)));
    }
    SplittableRandom forMailing = new SplittableRandom(~seed).split().split();
    if (forMailing.nextInt(STORY_ODDS) == 0) {
      stories.add(new Mailing(new SideZones(this, forMailing), requests, hasTightCaps(seed)));
    }
    SplittableRandom forSharing = new SplittableRandom(31 * seed).split();
    if (forSharing.nextInt(STORY_ODDS) == 0) {
      stories.add(new Sharing(new SideZones(this, forSharing)));
    }
    SplittableRandom forResolving = new SplittableRandom(37 * seed).split();
    if (forResolving.nextInt(STORY_ODDS) == 0) {
      stories.add(new Resolving(new SideZones(this, forResolving)));
    }
    trustedHubs =
        seed % UNTRUSTING_EVERY == 0
            ? Set.of()
            : world.sites().stream().map(Site::name).collect(Collectors.toSet());
    world.starting =
        machine -> {
          if (!stories.isEmpty()) {
            machine.gateway().callOut(servers.dialer(machine.site));
          }
          machine.gateway().island().partials().sources().trust(trustedHubs);
          if (seed % LONG_PAPERS_EVERY == 0) {
            machine.gateway().island().feeds().sendPapersApart();
          }
          histories.watch(machine);
          givenSerials.watch(machine);
          hosts(machine.site).bars.watch(machine);
        };
    histories.saved =
        (site, version) -> {
          hosts(site).answers.saved(version);
          resumption.saved(site);
          faults.promised(site);
        };
    histories.awaitsResume = resumption::isAwaited;
    histories.applied =
        (site, zone) -> {
          if (loaded && random.nextInt(8) == 0) {
            hosts(site).race(zone);
          }
        };
    log.accept(
        layout
            + "\n  faults "
            + faults.kinds
            + "\n  stories "
            + stories.stream().map(story -> story.getClass().getSimpleName()).toList());
  }

  private static boolean hasTightCaps(long seed) {
    return List.of(17, 18).contains(Math.floorMod(seed, EXTREMES_EVERY));
  }

  Hosts hosts(Site site) {
    return requireNonNull(hosts.get(site));
  }

  /** Throws the first violation. */
  Tally play() {
    try {
      world.start();
      Freshness freshness = new Freshness(this);
      load(random.nextInt(4000, 10_000), true);
      faults.heal();
      referee.note("the faults have ended");
      if (seed % EXILE_EVERY == 0) {
        if (seed % (2 * EXILE_EVERY) == 0) {
          hosts.values().forEach(each -> each.holders.shrinkADisk());
        }
        new Exile(this).play();
      }
      switch (Math.floorMod(seed, EXTREMES_EVERY)) {
        case 1, 2, 3 -> new Extremes(this).oddRecords();
        case 4 -> new Extremes(this).largeNames();
        case 5 -> new Extremes(this).hotWildcard();
        case 6, 7 -> new Blackout(this).play();
        case 11, 12 -> freshness.playFastClocks();
        case 8, 9, 10 -> new Absence(this).play();
        case 13, 14 -> new Shuffle(this, sideZones).play();
        case 15, 16 -> new Turns(this).play();
        case 19, 20 -> new Extremes(this).backlogs();
        case 21, 22 -> new Conjunction(this).play();
        default -> {}
      }
      if (hasTightCaps(seed)) {
        new Rationing(this).play();
      }
      new Convergence(this).await(() -> {});
      compareStores();
      if (Math.floorMod(seed, EXTREMES_EVERY) >= EXTREMES_EVERY - ROLLBACKS) {
        new Rollback(this, sideZones).play();
        compareStores();
      }
    } catch (Violation violation) {
      throw violation;
    } catch (RuntimeException | AssertionError e) {
      throw new Violation(e);
    }
    return new Tally(
        world.trace(),
        world.millis(),
        faults.struck,
        sum(each -> each.answers.judged),
        sum(each -> each.answers.stale),
        sum(each -> each.timed),
        histories.acknowledged,
        sum(each -> each.holders.count()),
        requests.names,
        requests.relayed,
        requests.sharedPayloads);
  }

  /**
   * The comparison may be the first to read a file that was damaged on purpose. Its gateway must
   * then mend it, as after any other read.
   */
  private void compareStores() {
    for (int found = 0; ; found++) {
      try {
        agreements.forEach(Agreement::compareStores);
        world.run(0);
        return;
      } catch (DamagedException damage) {
        if (found == faults.damaged) {
          throw damage;
        }
        referee.note("the comparison finds that " + damage.getMessage());
        world.run(1000);
        new Convergence(this).await(() -> {});
      }
    }
  }

  /** Clients come in bursts, so that requests share log entries and meet faults together. */
  void load(long millis, boolean withFaults) {
    loaded = true;
    List<Hosts> all = List.copyOf(hosts.values());
    int faultOdds = layout.workload.pick(List.of(8, 20, 40));
    for (long end = world.millis() + millis;
        world.millis() < end;
        world.run(random.nextBoolean() ? random.nextInt(3) : random.nextInt(70))) {
      layout.workload.pick(all).act();
      if (random.nextInt(7) == 0) {
        write();
      }
      if (withFaults && random.nextInt(faultOdds) == 0) {
        faults.strike();
      }
      for (Story story : stories) {
        int draw = sideZones.random.nextInt(16);
        if (draw == 0 && withFaults) {
          story.order();
        } else if (draw < 3) {
          story.use();
        }
      }
    }
    loaded = false;
  }

  private void write() {
    ZoneModel zone = layout.workload.pick(layout.model.zones);
    Machine machine = layout.workload.pick(world.site(zone.origin).machines());
    int bulk = random.nextInt(30) == 0 ? random.nextInt(150) : 0;
    if (layout.fanned && zone.origin.equals("earth") && random.nextBoolean()) {
      bulk = random.nextInt(900); // a message of several shared payloads
    }
    if (bulkLeft > 0 && random.nextInt(20) == 0) {
      bulkLeft--;
      bulk = random.nextInt(3000, 9000);
    }
    if (machine.isUp()) {
      histories.write(machine, zone, bulk, () -> {});
    }
  }

  private long sum(ToLongFunction<Hosts> count) {
    return hosts.values().stream().mapToLong(count).sum();
  }

  /** Each node's own account of itself, for whoever studies a failure. */
  String describe() {
    StringBuilder out =
        new StringBuilder("at " + world.millis() + " ms, mission time " + world.now());
    for (Machine machine : world.machines().filter(Machine::isUp).toList()) {
      out.append("\n")
          .append(machine)
          .append(": ")
          .append(machine.gateway().cluster().status())
          .append(machine.alarms().active());
    }
    for (Site site : world.sites()) {
      site.leader()
          .map(leader -> leader.gateway().island())
          .ifPresent(
              island -> {
                var post = island.transport().status();
                out.append("\n").append(site.name()).append(": ").append(island.feeds().status());

                try {
                  world.run(0);
                } catch (Violation another) {
                  out.append("\n  also ").append(another.getMessage());
                }
                out.append("\n  ").append(post.isDone() ? post.join() : "");
              });
    }
    world.relays().forEach(relay -> out.append("\n").append(relay.describe()));
    return out.toString();
  }
}
