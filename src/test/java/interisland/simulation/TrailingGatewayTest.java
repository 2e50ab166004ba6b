package interisland.simulation;

import static interisland.ticket.Island.host;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.TicketIssuer;
import interisland.zone.file.RecordText;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Bulk work yields to a gateway whose state loop trails, and ordinary work does not. */
class TrailingGatewayTest {
  private static final int STATE_THREAD = 1;
  private static final Name EARTH = Name.of("earth.");

  private World world;
  private Machine leader;
  private Machine slow;
  private int asked;

  private void start(boolean replicates) {
    var later = new Hours(30 * World.MINUTE, World.DAY, 0, Contact.FOR_EVER);
    Blueprint plan =
        WorldTest.islands(3, replicates).link("earth", "tharsis", later, 8000, 10, Noise.NONE);
    world = new World(plan, 1).start();
    world.run(1000);
    Site site = world.site("tharsis");
    leader = site.leader().orElseThrow();
    slow = site.machines().stream().filter(each -> !each.equals(leader)).findFirst().orElseThrow();
  }

  private long applied(Machine machine) {
    return machine.gateway().cluster().applied();
  }

  /** Holds the slow gateway's state loop from just after an entry, until it has trailed a while. */
  private void trail(Runnable nextEntry, boolean waitedFor) {
    long before = applied(slow);
    nextEntry.run();
    assertThat(world.runUntil(() -> applied(slow) > before, 5000)).isTrue();
    slow.life().threads().get(STATE_THREAD).pause();
    nextEntry.run();
    assertThat(world.runUntil(leader.gateway().fence()::isAnyTrailing, 3000)).isEqualTo(waitedFor);
  }

  private long ticketsIn(int millis, int missesEach10Ms) {
    List<CompletableFuture<TicketIssuer.Pending>> misses = new ArrayList<>();
    for (int ms = 0; ms < millis; ms += 10) {
      for (int i = 0; i < missesEach10Ms; i++) {
        Name name = Name.of("n" + asked++ + ".earth");
        misses.add(leader.gateway().desk().issue(host(asked % 50 + 1), name, Type.A, false));
      }
      world.run(10);
    }
    world.run(30);
    return misses.stream().filter(CompletableFuture::isDone).count();
  }

  private void logAnEntry() {
    var _ = leader.gateway().cluster().barrier();
  }

  @Test
  void aFloodOfMissesIsHeldBackUntilTheGatewayHasCaughtUp() {
    start(false);
    assertThat(ticketsIn(400, 300)).isEqualTo(12_000);
    world.run(1000);
    trail(this::logAnEntry, true);

    assertThat(ticketsIn(400, 300)).isLessThan(5000);

    slow.resume();
    var tickets = leader.gateway().island().tickets();
    assertThat(world.runUntil(() -> tickets.open() == 24_000, 1000)).isTrue();
  }

  @Test
  void ordinaryMissesAreNot() {
    start(false);
    trail(this::logAnEntry, true);

    assertThat(ticketsIn(400, 40)).isEqualTo(1600);
  }

  @Test
  void aFloodPilesUpNoFoldsBehindASlowLog() {
    start(false);
    List<Machine> all = List.copyOf(world.site("tharsis").machines());
    var tickets = leader.gateway().island().tickets();
    long largestFold = 0;
    for (int second = 0; second < 6; second++) {
      all.forEach(each -> each.life().threads().get(STATE_THREAD).pause());
      var _ = ticketsIn(950, 100);
      long before = tickets.open();
      all.forEach(Machine::resume);
      world.run(2);
      largestFold = second < 3 ? 0 : Math.max(largestFold, tickets.open() - before);
    }
    assertThat(largestFold).isBetween(500L, 4000L);
  }

  @Test
  void nothingWaitsForAGatewayThatStandsAside() {
    start(false);
    slow.gateway().cluster().standAside(true);
    world.run(1500);
    trail(this::logAnEntry, false);
  }

  private long sequence() {
    return requireNonNull(leader.gateway().fence().latest().zones().get(EARTH)).head().sequence();
  }

  @Test
  void aDrainWaitsForItButNotForOneThatHasStalled() {
    start(true);
    Random random = new Random(1);
    for (int serial = 0; serial < 200; serial++) {
      List<Rr> adds =
          random
              .longs(1000)
              .mapToObj(name -> RecordText.parse("n%x.earth. 300 A 10.0.0.1".formatted(name)))
              .toList();
      var change = new Transaction(EARTH, List.of(), adds);
      world.await(WorldTest.first(world, "earth").gateway().updater().apply(List.of(change)));
    }
    long first = sequence();
    assertThat(world.runUntil(() -> sequence() > first, 120_000)).isTrue();
    trail(() -> {}, true);
    world.run(50);
    long held = sequence();

    world.run(1900);
    assertThat(sequence()).isEqualTo(held);

    world.run(3000);
    assertThat(sequence()).isGreaterThan(held);
  }
}
