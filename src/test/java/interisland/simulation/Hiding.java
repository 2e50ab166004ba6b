package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An island hides a zone and publishes it again. Nothing that is written while it is hidden may be
 * found on another island, whether it came by a feed, by a miss, or through the island's resolver,
 * which can read the zone as any local client can.
 */
final class Hiding implements Story {
  private static final List<String> LABELS = List.of("db", "key", "plan");

  private final SideZones zones;
  private final Site home;
  private final Name apex;
  private final List<ZonePattern> patterns;
  private final boolean hasParent;
  private final boolean hasResolver;
  private final Set<Rr> secrets = new HashSet<>();
  private boolean wanted;
  private boolean tried;

  /** The name that was written once the faults had ended. */
  private @Nullable Name closing;

  /**
   * The island's epoch when it acknowledged the last order to hide, or 0. After a restore the order
   * is repeated before `resume`, so the zone stays hidden throughout.
   */
  private long hiddenIn;

  /** One of these may still take effect, and rightly publish the zone. */
  private int unansweredOrdersToPublish;

  private int ordersToPublish;

  Hiding(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("vault.bank.out", home);
    patterns =
        List.of(
            new ZonePattern(
                zones.random.nextBoolean() ? apex : Workload.below("*", apex.parent())));
    hasParent = zones.random.nextInt(4) > 0;
    hasResolver = zones.random.nextInt(4) > 0;
    wanted = zones.random.nextBoolean();
    zones.world.outside.repeat(50, this::search);
  }

  @Override
  public void order() {
    if (zones.random.nextInt(4) == 0) {
      zones.changeSubscription(apex);
    } else if (isAsWanted() && zones.random.nextInt(wanted ? 4 : 1) == 0) {
      wanted = !wanted;
    }
  }

  @Override
  public void use() {
    Name name = Workload.below(zones.pick(LABELS), apex);
    if (zones.random.nextBoolean()) {
      zones.askAnywhere(name);
    } else {
      write(name, () -> {});
    }
  }

  @Override
  public Optional<String> owed() {
    Name name = Workload.below(zones.pick(LABELS), apex);
    if (!isAsWanted()) {
      return Optional.of("the orders about " + apex + " never take effect");
    }
    if (closing == null) {
      write(name, () -> closing = name);
      return Optional.of(apex + " takes no update");
    }
    if (!wanted) {
      return zones.owedEverywhere(home, apex, closing);
    }
    List<Machine> members = abroad().flatMap(site -> site.voters().stream()).toList();
    for (Machine machine : members) {
      Zone left = held(machine).get(apex);
      if (left != null) {
        return Optional.of(machine + " never forgets " + apex + ", with " + left.size() + " names");
      }
    }
    if (!tried) {
      tried = true;
      for (Machine machine : members) {
        zones.ask(machine, closing, _ -> {});
      }
      return Optional.of("nobody has asked for " + closing);
    }
    return Optional.empty();
  }

  @Override
  public boolean repeatOrders(Site restored) {
    Machine machine = zones.desk(home).orElse(null);
    if (!restored.equals(home) || hiddenIn == 0) {
      return true;
    }
    if (machine != null && !isSurelyHidden()) {
      hide(machine);
    }
    return isSurelyHidden();
  }

  /** Gives the orders that are missing, if any. */
  private boolean isAsWanted() {
    Machine machine = zones.desk(home).orElse(null);
    if (machine == null) {
      return false;
    }
    boolean hidden = machine.gateway().island().feeds().status().hidden().containsAll(patterns);
    boolean so = wanted ? hidden && (isSurelyHidden() || unansweredOrdersToPublish > 0) : !hidden;
    if (!so) {
      hideOrPublish(machine);
    }
    Name way = apex.parent().parent();
    if (hasResolver && zones.own(home, way).isEmpty()) {
      so = false;
      var resolver = new WayOut(way, Servers.RESOLVER, World.DAY, 300, 99, List.of());
      zones.order(home, new OutsideCommand.Open(resolver));
    }
    so &= !hasParent || zones.require(home, apex.parent(), 1, apex + " 300 IN NS ns.nowhere.");
    return zones.require(home, apex, 1) && so;
  }

  private void hideOrPublish(Machine through) {
    if (wanted) {
      hide(through);
    } else {
      hiddenIn = 0;
      secrets.clear();
      ordersToPublish++;
      unansweredOrdersToPublish++;
      zones.order(through, new FeedCommand.Publish(patterns), () -> unansweredOrdersToPublish--);
    }
  }

  private void hide(Machine through) {
    long epoch = through.gateway().island().state().epoch();
    int before = unansweredOrdersToPublish == 0 ? ordersToPublish : -1;
    zones.order(
        through,
        new FeedCommand.Hide(patterns),
        () -> hiddenIn = before == ordersToPublish ? epoch : 0);
  }

  private boolean isSurelyHidden() {
    return zones.island(home).filter(island -> island.state().epoch() == hiddenIn).isPresent();
  }

  private void write(Name owner, Runnable saved) {
    Rr record = zones.newAddress(owner);
    if (hiddenIn != 0) {
      secrets.add(record);
    }
    zones.write(home, apex, record, saved);
  }

  /** Looks in every zone of every other island's nodes, whatever their lookups would show. */
  private void search() {
    if (secrets.isEmpty()) {
      return;
    }
    for (Machine machine : abroad().flatMap(site -> site.machines().stream()).toList()) {
      for (Zone zone : machine.isUp() ? held(machine).all() : List.<Zone>of()) {
        for (String label : apex.isWithin(zone.apex()) ? LABELS : List.<String>of()) {
          Verdict verdict = zone.verdict(Workload.below(label, apex));
          zones.referee.require(
              verdict == null || verdict.records().stream().noneMatch(secrets::contains),
              Invariant.HIDDEN_STAYS_HOME,
              () -> machine + " has " + verdict + " in " + zone.apex());
        }
      }
    }
  }

  private Stream<Site> abroad() {
    return zones.world.sites().stream().filter(site -> !site.equals(home));
  }

  private static Zones held(Machine machine) {
    return machine.gateway().island().state().view().zones();
  }
}
