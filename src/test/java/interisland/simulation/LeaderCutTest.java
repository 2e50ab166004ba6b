package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.log.Member;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.LastChanges;
import interisland.origin.update.Transaction;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** The leader is cut off in one direction under load, and the other two go on answering. */
class LeaderCutTest {
  private static final Name EARTH = Name.of("earth.");
  private static final int SEEDS = 8;
  private static final int STEP_MS = 5;

  /** When its peers dial a silent node anew. */
  private static final int REDIAL_MS = 1600;

  private record Route(String from, String to) {}

  private World world;
  private Site site;
  private int names;
  private long longestWaitMs;
  private int refused;

  @ParameterizedTest
  @MethodSource("cuts")
  void theOthersRefuseNoLookupAndElectOnlyOnce(int seed, boolean mute) {
    start(seed);
    Machine old = site.leader().orElseThrow();
    List<Machine> others = site.machines().stream().filter(node -> !node.equals(old)).toList();
    load(others, 200 + STEP_MS * (seed % 40));
    for (Machine other : others) {
      site.lan.cut((mute ? old : other).member.address(), (mute ? other : old).member.address());
    }
    load(others, REDIAL_MS);
    assertThat(others).anyMatch(node -> node.member.name().equals(leaderAt(others.getFirst())));
    int term = others.getFirst().gateway().cluster().status().term();

    for (Machine other : others) {
      site.lan.hangUp(old.member.address(), other.member.address());
      site.lan.hangUp(other.member.address(), old.member.address());
    }
    load(others, 2000);
    site.lan.heal();
    load(others, 1000);
    world.run(6000);
    assertThat(refused).isZero();
    assertThat(longestWaitMs).isLessThanOrEqualTo(50);
    assertThat(others).allMatch(node -> node.gateway().cluster().status().term() == term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerRefusesNothingWhileTcpSendsALostSegmentAgain(boolean mute) {
    start(1);
    Machine follower = follower();
    Route route = routeOf(follower, mute);
    site.lan.stall(route.from(), route.to());
    var update = update(follower);
    load(List.of(follower), 3000);
    site.lan.endStall(route.from(), route.to());
    world.run(1000);
    assertThat(update).isCompletedWithValue(1);
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false, 1000", "true, false, 1000", "false, true, 4000", "true, true, 4000"})
  void aFollowerThatIsCutFromItsLeaderRefusesUpdates(boolean mute, boolean onlyTcp, int withinMs) {
    start(1);
    Machine follower = follower();
    Route route = routeOf(follower, mute);
    if (onlyTcp) {
      site.lan.stall(route.from(), route.to());
    } else {
      site.lan.cut(route.from(), route.to());
    }
    var update = update(follower);
    world.run(withinMs);
    assertThat(update).isCompletedWithValue(0);
    var later = update(follower);
    world.run(500);
    assertThat(later).isCompletedWithValue(0);
  }

  @Test
  void aChangeOfMembersThatIsGivenUpBeforeItsFirstStepIsDropped() {
    start(1);
    var cluster = site.leader().orElseThrow().gateway().cluster();
    List<Member> voters = cluster.status().voters();
    var wanted = new AtomicReference<CompletableFuture<?>>(CompletableFuture.completedFuture(true));
    var mistyped =
        cluster.changeMembers(
            follower().member.name(), new Member("absent", "10.9.9.9:7053"), wanted::get);
    world.run(1000);
    assertThat(mistyped).isNotDone();
    wanted.set(CompletableFuture.failedFuture(LastChanges.overtaken()));
    world.run(1000);
    assertThat(mistyped).isCompletedExceptionally();

    var removal = cluster.changeMembers(follower().member.name(), null, wanted::get);
    world.run(5000);
    assertThat(removal).isCompletedExceptionally();
    assertThat(cluster.status().voters()).isEqualTo(voters);
  }

  @Test
  void aGatewayThatWasRemovedWhileCutOffFailsItsHealthCheck() {
    start(1);
    Machine leader = site.leader().orElseThrow();
    Machine removed = follower();
    for (Machine other : site.machines()) {
      site.lan.cut(other.member.address(), removed.member.address());
      site.lan.cut(removed.member.address(), other.member.address());
    }
    world.run(4000);
    world.await(leader.gateway().cluster().remove(removed.member.name()));
    load(List.of(leader), 100);
    world.run(10_000);
    site.lan.heal();

    assertThat(
            world.runUntil(
                () ->
                    removed.alarms().active().stream()
                        .anyMatch(it -> it.kind().equals("not-a-member")),
                60_000))
        .isTrue();
    world.run(200);
    assertThat(world.runUntil(removed.gateway().fence()::mayAnswer, 20_000)).isFalse();
    assertThat(leader.serves()).isTrue();
  }

  private static Stream<Arguments> cuts() {
    return IntStream.range(0, 2 * SEEDS).mapToObj(i -> Arguments.of(i / 2, i % 2 == 0));
  }

  private void start(int seed) {
    String text =
        "earth. 300 IN SOA ns.test. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.test.\n";
    var own = List.of(new OwnZone(ZoneFiles.parse(text, "earth"), World.DAY));
    var island = new Blueprint.Island("earth", 3, List.of(EARTH), own, List.of(), true);
    world = new World(new Blueprint().island(island), seed).start();
    world.run(2000);
    site = world.site("earth");
  }

  private static String leaderAt(Machine node) {
    return node.gateway().cluster().status().leader();
  }

  private void load(List<Machine> readers, int millis) {
    for (int ms = 0; ms < millis; ms += STEP_MS) {
      var _ = update(site.machines().get(names % 3));
      readers.forEach(this::read);
      world.run(STEP_MS);
    }
  }

  /** Gives how many transactions were saved. */
  private CompletableFuture<Integer> update(Machine node) {
    Rr added = new Rr(Name.of("n" + names++ + ".earth."), Type.A, 60, new byte[4]);
    var update = List.of(new Transaction(EARTH, List.of(), List.of(added)));
    return node.gateway().updater().apply(update).thenApply(Applied::count);
  }

  private Machine follower() {
    return site.machines().get((site.machines().indexOf(site.leader().orElseThrow()) + 1) % 3);
  }

  /** From a follower that is to be mute, and else to it. */
  private Route routeOf(Machine follower, boolean mute) {
    String leader = site.leader().orElseThrow().address;
    return mute ? new Route(follower.address, leader) : new Route(leader, follower.address);
  }

  private void read(Machine node) {
    long began = world.scheduler.millis();
    var _ =
        node.gateway()
            .fence()
            .read()
            .whenComplete(
                (view, _) -> {
                  refused += view == null ? 1 : 0;
                  longestWaitMs = Math.max(longestWaitMs, world.scheduler.millis() - began);
                });
  }
}
