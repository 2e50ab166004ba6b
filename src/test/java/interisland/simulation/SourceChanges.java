package interisland.simulation;

import static java.util.Comparator.comparingLong;

import interisland.federation.plan.Contact;
import interisland.node.gateway.Island;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each change of source asks for every held name again, so it must be rare (P7). An island that has
 * left a hub stays away for an hour. It may return sooner once, since its first join did not wait
 * for the hub's answer, and once more for each restore or new plan of its own.
 */
final class SourceChanges {
  private static final long LOOK_MS = 100;

  private record Way(String island, String origin, String source) {}

  /**
   * The newest state that has been seen of an island.
   *
   * @param upheavals how many restores and plans it has had
   */
  private record Seen(
      long epoch,
      long position,
      List<Contact> plan,
      int upheavals,
      Map<String, String> sources,
      long at) {}

  private final World world;
  private final Referee referee;
  private final Map<Site, Seen> seen = new HashMap<>();
  private final Map<Way, Long> lastUsedAt = new HashMap<>();
  private final Map<Way, Integer> earlyReturns = new HashMap<>();

  private SourceChanges(World world, Referee referee) {
    this.world = world;
    this.referee = referee;
  }

  static void watch(World world, Referee referee) {
    SourceChanges changes = new SourceChanges(world, referee);
    world.outside.repeat(LOOK_MS, () -> world.sites().forEach(changes::look));
  }

  private void look(Site site) {
    site.machines().stream()
        .filter(Machine::serves)
        .map(machine -> machine.gateway().island())
        .max(comparingLong(island -> island.state().position()))
        .ifPresent(island -> look(site, island));
  }

  private void look(Site site, Island island) {
    Seen before = seen.get(site);
    long epoch = island.state().epoch();
    long position = island.state().position();
    if (before != null && before.epoch == epoch && before.position > position) {
      return;
    }
    List<Contact> plan = island.directory().federation().contacts();
    int upheavals =
        before == null
            ? 0
            : before.upheavals + (before.epoch == epoch && before.plan.equals(plan) ? 0 : 1);
    Seen now =
        new Seen(epoch, position, plan, upheavals, island.partials().sourceOfEach(), world.now());
    seen.put(site, now);
    if (before != null) {
      before.sources.forEach(
          (origin, was) -> judge(new Way(site.name(), origin, was), before, now));
    }
  }

  private void judge(Way was, Seen before, Seen now) {
    Way way = new Way(was.island, was.origin, now.sources.getOrDefault(was.origin, was.origin));
    if (way.equals(was)) {
      return;
    }
    lastUsedAt.put(was, before.at);
    Long left = way.source.equals(way.origin) ? null : lastUsedAt.get(way);
    if (left != null && now.at - left < World.HOUR) {
      int returns = earlyReturns.merge(way, 1, Integer::sum);
      referee.require(
          returns <= 1 + now.upheavals,
          Invariant.SOURCE_CHANGES_RARELY,
          () -> way + " was taken again within an hour " + returns + " times");
    }
  }
}
