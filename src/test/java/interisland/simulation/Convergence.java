package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import interisland.replication.partial.PartialRows;
import interisland.ticket.Question;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Once faults have stopped, waits for all that is owed: service, updates, deltas and answers. */
final class Convergence {
  private static final long POLL_MS = 500;

  /** Alarms that are meant to outlast their cause. */
  private static final Set<String> LINGERING = Set.of("bad-bundles", "serials-skipped");

  private final Trial trial;
  private final World world;
  private final Model model;
  private final long calmAt;
  private final Set<ZoneModel> unwritten;

  Convergence(Trial trial) {
    this.trial = trial;
    world = trial.world;
    model = trial.layout.model;
    calmAt = world.now();
    unwritten = new LinkedHashSet<>(model.zones);
  }

  /** Allows a quarter of an hour of mission time, and in a fast world many contacts. */
  void await(Runnable eachPoll) {
    await(eachPoll, 0);
  }

  /**
   * The same, unless a link cannot carry what it must in that time. Then it has what it needs and a
   * third more, for repair and the other hops.
   */
  void await(Runnable eachPoll, long leastMs) {
    long usual = usualMs(world);
    long end = world.millis() + (leastMs > usual ? leastMs * 4 / 3 : usual);
    Supplier<String> busiest = world.space.meter();
    for (Violation owed; (owed = owed(true)) != null; world.run(POLL_MS)) {
      if (world.millis() > end) {
        throw new Violation(owed, busiest.get());
      }
      eachPoll.run();
    }
    for (Site site : world.sites()) {
      compareWithModel(site.voters().getFirst());
    }
  }

  /**
   * Gives all that is owed so much time, and returns what is left, if anything. Alarms and stories
   * do not count, as a cap that binds rightly raises some, and makes answers stale.
   */
  Optional<Violation> owedUnderCaps(long forMs) {
    long end = world.millis() + forMs;
    for (Violation owed; (owed = owed(false)) != null; world.run(POLL_MS)) {
      if (world.millis() > end) {
        return Optional.of(owed);
      }
    }
    return Optional.empty();
  }

  static long usualMs(World world) {
    return Math.max(100_000, (long) (15 * World.MINUTE / world.speed));
  }

  private @Nullable Violation owed(boolean uncapped) {
    for (Site site : world.sites()) {
      for (Machine machine : site.voters()) {
        if (!machine.serves()) {
          return new Violation(Invariant.PROGRESS, machine + " does not serve");
        }
        if (machine.gateway().fence().isAnyTrailing()) {
          return new Violation(Invariant.PROGRESS, machine + " holds bulk work back for good");
        }
      }
      trial.hosts(site).holders.collect(trial.layout.workload.pick(site.voters()));
    }
    List<String> untold = trial.stories.stream().flatMap(story -> story.owed().stream()).toList();
    for (ZoneModel zone : List.copyOf(unwritten)) {
      trial.histories.write(
          trial.layout.workload.pick(world.site(zone.origin).voters()),
          zone,
          0,
          () -> unwritten.remove(zone));
    }
    if (!unwritten.isEmpty()) {
      return new Violation(
          Invariant.PROGRESS, unwritten.iterator().next().apex + " takes no update");
    }
    if (uncapped && !untold.isEmpty()) {
      return new Violation(Invariant.PROGRESS, untold.getFirst());
    }
    return world.sites().stream()
        .flatMap(site -> site.voters().stream())
        .map(
            machine ->
                owed(machine, uncapped)
                    .or(() -> alarm(machine).or(() -> formerTerm(machine)).filter(_ -> uncapped)))
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(null);
  }

  private Optional<Violation> owed(Machine machine, boolean uncapped) {
    var island = machine.gateway().island();
    Zones zones = island.state().view().zones();
    List<ZonePattern> patterns = island.feeds().status().patterns();
    for (ZoneModel zone : model.zones) {
      Zone held = zones.get(zone.apex);
      boolean whole =
          zone.origin.equals(machine.site.name()) || ZonePattern.anyMatches(patterns, zone.apex);
      if (!whole && (held == null || held.size() == 0)) {
        continue;
      }
      if (held == null
          || (whole && !held.whole())
          || held.info().withheld()
          || !zone.head().equals(zone.version(held.head().epoch(), held.head().sequence()))) {
        return Optional.of(
            new Violation(
                Invariant.P4_EVERY_SERIAL_IN_ORDER,
                machine
                    + " never reaches "
                    + zone.head()
                    + (held == null
                        ? ""
                        : ": it has #"
                            + held.head().sequence()
                            + (held.whole() ? " whole, " : " in part, ")
                            + held.info())));
      }
      if (world.now() - zones.ageMs(held, world.now()) < calmAt) {
        return Optional.of(
            new Violation(
                Invariant.PROGRESS,
                zone.apex
                    + (held.whole() ? " whole" : " in part")
                    + " never becomes fresh on "
                    + machine));
      }
    }
    Federation known = island.directory().federation();
    if (island.directory().status().rotation().equals("announced") || !known.equals(authority())) {
      return Optional.of(
          new Violation(
              Invariant.PROGRESS,
              machine + " never agrees on keys and plans: " + island.directory().status()));
    }
    Optional<String> waiting = trial.hosts(machine.site).holders.anyWaiting();
    if (waiting.isPresent() || (uncapped && island.tickets().open() > 0)) {
      return Optional.of(
          new Violation(
              Invariant.P6_TICKET_ANSWERED_ONCE,
              machine + " never answers " + waiting.orElse("a ticket that nobody holds")));
    }
    Optional<String> reopened = trial.hosts(machine.site).holders.anyReopened(machine);
    if (reopened.isPresent()) {
      return Optional.of(
          new Violation(
              Invariant.P6_TICKET_ANSWERED_ONCE,
              machine + " has no answer left to " + reopened.get()));
    }
    return Optional.empty();
  }

  private static Optional<Violation> alarm(Machine machine) {
    return machine.alarms().active().stream()
        .filter(alarm -> !LINGERING.contains(alarm.kind()))
        .findFirst()
        .map(alarm -> new Violation(Invariant.NO_FALSE_ALARM, machine + " never clears " + alarm));
  }

  /** Only an island's present source may go on sending it changes. */
  private Optional<Violation> formerTerm(Machine machine) {
    String here = machine.site.name();
    for (String key : PartialRows.served(machine.gateway().island().state())) {
      String[] names = key.split(">", -1);
      String origin = names.length > 1 ? names[1] : here;
      var asker = world.site(names[0]).voters().getFirst().gateway().island().partials();
      if (!here.equals(asker.sourceOfEach().getOrDefault(origin, origin))) {
        return Optional.of(
            new Violation(Invariant.NO_ROW_OUTLIVES_ITS_TERM, machine + " still serves " + key));
      }
    }
    return Optional.empty();
  }

  private Federation authority() {
    return world.sites().getFirst().voters().getFirst().gateway().island().directory().federation();
  }

  /** Every record of a whole zone, and every held name of a partial one. */
  private void compareWithModel(Machine machine) {
    Answers answers = trial.hosts(machine.site).answers;
    Answers.Before before = answers.begin();
    // The last change may have been applied this instant, before the peers have said so too.
    long applied = machine.gateway().island().state().view().position();
    Zones zones = world.await(machine.gateway().fence().readAtLeast(applied)).zones();
    for (Zone zone : zones.all().stream().filter(each -> model.has(each.apex())).toList()) {
      Set<Rr> records = new HashSet<>();
      for (Name name : zone.names()) {
        if (zone.whole()) {
          records.addAll(zone.at(name));
        } else if (!name.equals(zone.apex())) {
          for (int type : types(zone, name)) {
            Question question = new Question(name, type, false);
            answers.judge(
                machine, before, question, Reply.of(Hosts.lookUp(machine, zones, question)));
          }
        }
      }
      // All had reached the head, but a repeated update may have been applied during that wait.
      ZoneModel.Version version =
          model.zone(zone.apex()).version(zone.head().epoch(), zone.head().sequence());
      if (zone.whole() && (version == null || !records.equals(version.records()))) {
        throw new Violation(
            Invariant.P1_ONE_COMPLETE_SERIAL, zone.apex() + " differs on " + machine);
      }
    }
  }

  /** Those that either side has at a name, but for a parent's side of a cut. */
  private List<Integer> types(Zone held, Name name) {
    Stream<Rr> either =
        Stream.concat(held.at(name).stream(), model.zone(held.apex()).head().at(name).stream());
    return Stream.concat(Stream.of(Type.A), either.map(Rr::type))
        .filter(type -> type != Type.DS && type != Type.NS)
        .distinct()
        .sorted()
        .toList();
  }
}
