package interisland.simulation;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.cluster.state.View;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.TicketCommand;
import interisland.ticket.TicketIssuer;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Whole gateways meet an update that throws after it has changed the zone, history and feed. */
class FailedCommandTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name POISON = Name.of("poison.earth.");

  private World world;

  private void start(int count) {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.test. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.test.\n",
            "earth");
    var own = List.of(new OwnZone(zone, World.DAY));
    var follow = List.of(ZonePattern.of("earth."));
    world =
        new World(
                new Blueprint()
                    .speed(60)
                    .island(
                        new Blueprint.Island("earth", count, List.of(EARTH), own, List.of(), true))
                    .island(
                        new Blueprint.Island(
                            "luna", 1, List.of(Name.of("luna.")), List.of(), follow, true))
                    .link("earth", "luna", Hours.ALWAYS, 640_000, 1000, Noise.NONE),
                1)
            .start();
    world.run(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itLeavesNoTraceHereOrAtAReplica(int count) {
    start(count);
    List<Machine> nodes = world.site("earth").machines();
    Machine first = nodes.getFirst();
    assertThat(world.await(add(first, "before")).count()).isOne();
    world.run(1000);
    nodes.forEach(node -> node.gateway().island().ledger().listen(new Trap()));

    for (int round = 0; round < 2; round++) {
      CompletableFuture<Applied> failing = add(first, "poison");
      while (!failing.isDone()) {
        assertThat(shown(nodes.getLast()).head().sequence()).isEqualTo(1 + round);
        world.run(1);
      }
      assertThat(failing.join().refusal()).isNotNull();
      world.run(5000);
      assertThat(world.await(add(nodes.getLast(), "after" + round)).count()).isOne();
    }
    world.run(5000);
    for (Machine node : world.machines().toList()) {
      assertThat(shown(node).head().sequence()).isEqualTo(3);
      assertThat(shown(node).head().chain()).isEqualTo(shown(first).head().chain());
      assertThat(shown(node).exists(POISON)).isFalse();
      assertThat(node.alarms().active())
          .extracting(Alarms.Alarm::kind)
          .isEqualTo(nodes.contains(node) ? List.of("entry-skipped") : List.of());
    }
  }

  /**
   * The leader applies an update and the ticket that follows it, and is cut off. The update fails
   * on the others, who skip it with the rest of the leader's session.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTicketThatWasShownIsLost(boolean throughTheLog) {
    start(3);
    world.space.cutOff("luna", true);
    Site site = world.site("earth");
    Machine odd = site.leader().orElseThrow();
    List<Machine> others = site.machines().stream().filter(node -> !node.equals(odd)).toList();
    if (throughTheLog) {
      world.await(odd.gateway().island().state().propose(new TicketCommand.SetLimit(1)));
    }
    for (Machine node : others) {
      node.gateway().island().ledger().listen(new Trap());
      node.stallState();
    }
    var _ = add(odd, "poison");
    world.run(50);
    var first = miss(odd);
    world.run(1500);
    assertThat(odd.gateway().island().tickets().open()).isOne();
    for (Machine node : others) {
      site.lan.cut(odd.member.address(), node.member.address());
      site.lan.cut(node.member.address(), odd.member.address());
      node.resume();
    }
    world.run(8000);
    var again = miss(odd);
    world.run(8000);
    assertThat(others.getFirst().alarms().active().toString()).contains("entry-skipped");
    site.lan.heal();
    world.run(10_000);
    assertThat(odd.disk.root().resolve("set-aside")).exists();
    for (var asked : List.of(first, again)) {
      if (asked.state() == Future.State.SUCCESS) {
        assertThat(world.await(odd.gateway().counter().ticket(asked.join().id())).slips())
            .hasSize(1);
      }
    }
    assertThat(first.state()).isEqualTo(throughTheLog ? Future.State.FAILED : Future.State.SUCCESS);
  }

  /** Two of five apply an update, and a restart makes them show it. Then they are cut off. */
  @Test
  void anUpdateThatAMinorityHasShownIsNeverSkipped() {
    start(5);
    Site site = world.site("earth");
    Machine leader = site.leader().orElseThrow();
    List<Machine> others = site.machines().stream().filter(node -> !node.equals(leader)).toList();
    Machine restarted = others.getLast();
    List<Machine> failing = others.subList(0, 3);
    for (Machine node : failing) {
      node.gateway().island().ledger().listen(new Trap(1));
      node.stallState();
    }
    var _ = add(leader, "poison");
    world.run(100);
    restarted.kill();
    restarted.start();
    world.run(3000);
    assertThat(shown(restarted).exists(POISON)).isTrue();

    for (Machine node : failing) {
      for (Machine away : List.of(leader, restarted)) {
        site.lan.cut(away.address, node.address);
        site.lan.cut(node.address, away.address);
      }
      node.resume();
    }
    world.run(8000);
    site.lan.heal();
    world.run(8000);
    for (Machine node : site.machines()) {
      assertThat(shown(node).exists(POISON)).isTrue();
      assertThat(node.alarms().active()).isEmpty();
    }
  }

  @Test
  void noLookupIsRefusedAroundASkip() {
    start(3);
    List<Machine> nodes = world.site("earth").machines();
    nodes.forEach(node -> node.gateway().island().ledger().listen(new Trap()));

    var _ = add(nodes.getFirst(), "poison");

    assertThat(readsAt(nodes, 5000).stream().filter(CompletableFuture::isCompletedExceptionally))
        .size()
        .isZero();
  }

  /** One gateway applies an update and the next, and stalls while the others skip the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatIsOverruledNeverShowsTheSkippedUpdate(boolean passesTheRuling) {
    start(3);
    Site site = world.site("earth");
    Machine odd = site.machines().getLast();
    List<Machine> failing = site.machines().subList(0, 2);
    failing.forEach(node -> node.gateway().island().ledger().listen(new Trap(node::stallState)));
    var _ = add(failing.getFirst(), "poison");
    world.run(100);
    var _ = add(odd, "next");
    world.run(100);
    odd.stallState();
    failing.forEach(Machine::resume);
    if (passesTheRuling) {
      world.run(30_000);
      assertThat(world.await(add(failing.getFirst(), "later")).count()).isOne();
      world.run(1000);
      odd.stallRaft();
      world.outside.schedule(10, odd.stateThread()::resume);
    }

    for (var read : readsAt(List.of(odd), 5000)) {
      if (read.state() == Future.State.SUCCESS) {
        assertThat(read.join().zones().get(EARTH).exists(POISON)).isFalse();
      }
    }
    assertThat(failing.getFirst().alarms().active().toString()).contains("entry-skipped");
  }

  private List<CompletableFuture<View>> readsAt(List<Machine> nodes, int forMs) {
    List<CompletableFuture<View>> reads = new ArrayList<>();
    for (int ms = 0; ms < forMs; ms += 5) {
      nodes.forEach(node -> reads.add(node.gateway().fence().read()));
      world.run(5);
    }
    return reads;
  }

  @Test
  void aCommandThatMetAFullDiskIsNotHeldAfterwards() {
    start(1);
    Machine node = world.site("earth").machines().getFirst();
    node.gateway()
        .island()
        .ledger()
        .listen(
            new Ledger.Listener() {
              private int commits;

              @Override
              public void committed(Name apex, Head before, Ledger.Owners owners) {
                if (++commits == 2) {
                  throw new UncheckedIOException(new IOException("no space left on device"));
                }
                if (commits == 3) {
                  // The replay takes a second.
                  node.stallState();
                  world.outside.schedule(1000, node::resume);
                }
              }

              @Override
              public void replaced(Name apex) {}
            });
    assertThat(world.await(add(node, "before")).count()).isOne();
    var _ = add(node, "first");
    assertThat(
            world.runUntil(
                () ->
                    node.gateway().island().state().view().zones().get(EARTH).head().sequence()
                        == 2,
                30_000))
        .isTrue();
    world.run(500);
    assertThat(world.await(add(node, "second")).refusal()).isNull();
  }

  private static CompletableFuture<TicketIssuer.Pending> miss(Machine node) {
    return node.gateway().desk().issue(host(1), Name.of("www.luna."), Type.A, false);
  }

  private Zone shown(Machine node) {
    return world.await(node.gateway().fence().read()).zones().get(EARTH);
  }

  private static CompletableFuture<Applied> add(Machine node, String label) {
    Rr added = RecordText.parse(label + ".earth. 300 IN A 10.0.0.1");
    return node.gateway()
        .updater()
        .apply(List.of(new Transaction(EARTH, List.of(), List.of(added))));
  }

  private static final class Trap implements Ledger.Listener {
    private int left;
    private Runnable first = () -> {};

    Trap() {
      this(Integer.MAX_VALUE);
    }

    Trap(Runnable first) {
      this();
      this.first = first;
    }

    Trap(int times) {
      left = times;
    }

    @Override
    public void committed(Name apex, Head before, Ledger.Owners owners) {
      if (owners.upTo(10).contains(POISON) && left-- > 0) {
        first.run();
        throw new IllegalStateException("a bug");
      }
    }

    @Override
    public void replaced(Name apex) {}
  }
}
