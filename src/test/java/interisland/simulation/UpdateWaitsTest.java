package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Editor;
import interisland.origin.update.Transaction;
import interisland.origin.update.Updater;
import interisland.zone.file.ZoneFiles;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/** An update is saved or refused within its stated time. */
class UpdateWaitsTest {
  private static final Name EARTH = Name.of("earth.");

  private World world;
  private Site site;
  private Machine leader;
  private List<Machine> followers;
  private int names;
  private long longestMs;

  private void start(int seed) {
    String text =
        "earth. 300 IN SOA ns.test. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.test.\n";
    var own = List.of(new OwnZone(ZoneFiles.parse(text, "earth"), World.DAY));
    var island = new Blueprint.Island("earth", 3, List.of(EARTH), own, List.of(), true);
    world = new World(new Blueprint().island(island), seed).start();
    world.run(2000 + 37L * seed);
    site = world.site("earth");
    leader = site.leader().orElseThrow();
    followers = site.machines().stream().filter(node -> !node.equals(leader)).toList();
  }

  @Test
  void withoutAMajorityAllThatAreQueuedAreRefusedTogether() {
    start(1);
    followers.forEach(Machine::kill);
    var calls = IntStream.range(0, 12).mapToObj(_ -> update(leader, 900)).toList();
    world.run(5500);
    assertThat(calls).allMatch(UpdateWaitsTest::isInDoubt);

    followers.forEach(Machine::start);
    world.run(5000);
    assertThat(world.await(update(leader, 1)).count()).isOne();
  }

  @Test
  void aLongQueueThatIsLateRefusesDatagramsAtOnceAndSavesWhatItHas() {
    start(1);
    followers.forEach(Machine::pause);
    var few = IntStream.range(0, 100).mapToObj(_ -> dynamicUpdate(Updater.NO_CONNECTION)).toList();
    world.run(110);
    var more =
        IntStream.range(0, 1000).mapToObj(_ -> dynamicUpdate(Updater.NO_CONNECTION)).toList();
    var overTcp = dynamicUpdate(7);
    assertThat(more.getFirst()).isNotDone();
    assertThat(more.getLast()).isCompletedExceptionally();

    followers.forEach(Machine::resume);
    world.run(1000);
    assertThat(few).allMatch(call -> call.getNow(-1) == Rcode.NOERROR);
    assertThat(more.getFirst()).isCompletedWithValue(Rcode.NOERROR);
    assertThat(overTcp).isCompletedWithValue(Rcode.NOERROR);
    assertThat(world.await(dynamicUpdate(Updater.NO_CONNECTION))).isEqualTo(Rcode.NOERROR);
  }

  private CompletableFuture<Integer> dynamicUpdate(long connection) {
    Update update = new Update(EARTH.toDnsjava());
    update.add(new Rr(Name.of("n" + names++ + ".earth."), Type.A, 60, new byte[4]).toDnsjava());
    return leader
        .gateway()
        .updater()
        .update(
            update,
            new Updater.Arrival(InetAddress.getLoopbackAddress(), connection, 0, Editor.UNKNOWN),
            () -> true,
            () -> {});
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFollowerThatCannotHearItsLeaderRefusesWithinASecond(int seed) {
    assertRefusesWithinASecond(seed, true, seed % 4 > 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFollowerThatItsLeaderCannotHearRefusesWithinASecond(int seed) {
    assertRefusesWithinASecond(seed, false, true);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItDoesOnAnIdleIsland(int seed) {
    start(seed);
    Machine unheard = followers.get(seed % 2);
    site.lan.cut(unheard.member.address(), leader.member.address());
    for (int call = 0; call < 30; call++) {
      assertThat(world.await(update(unheard, 1)).refusal()).isNotNull();
      world.run(200);
    }
    assertThat(longestMs).isLessThanOrEqualTo(1000);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLeaderThatHearsNobodyMakesNoFollowerRefuse(int seed) {
    start(seed);
    followers.forEach(node -> site.lan.cut(node.member.address(), leader.member.address()));
    var calls = followers.stream().map(node -> update(node, 1)).toList();
    world.run(3000);
    assertThat(calls).allMatch(UpdateWaitsTest::isSaved);
  }

  /** What its leader said during the pause reaches it afterwards. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aFollowerThatWasPausedRefusesNone(int seed) {
    start(seed);
    Machine paused = followers.get(seed % 2);
    var call = update(paused, 1);
    paused.pause();
    world.run(500 + 200L * seed);
    paused.resume();
    world.run(2000);
    assertThat(call).matches(UpdateWaitsTest::isSaved);
  }

  private void assertRefusesWithinASecond(int seed, boolean fromLeader, boolean toLeader) {
    start(seed);
    Machine deaf = followers.get(seed % 2);
    List<CompletableFuture<Applied>> calls = new ArrayList<>();
    for (int ms = 0; ms < 2500; ms += ms < 150 ? 1 : 50) {
      if (ms == 100 && fromLeader) {
        site.lan.cut(leader.member.address(), deaf.member.address());
      }
      if (ms == 100 && toLeader) {
        site.lan.cut(deaf.member.address(), leader.member.address());
      }
      calls.add(update(deaf, 1));
      var _ = update(leader, 1);
      world.run(ms < 150 ? 1 : 50);
    }
    world.run(1000);
    assertThat(calls).allMatch(call -> isInDoubt(call) || isSaved(call));
    assertThat(longestMs).isLessThanOrEqualTo(1000);

    site.lan.heal();
    world.run(2000);
    assertThat(world.await(update(deaf, 1)).count()).isOne();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anElectionRefusesNone(int seed) {
    start(seed);
    for (Machine follower : followers) {
      site.lan.cut(leader.member.address(), follower.member.address());
      world.run(10L * seed);
    }
    var calls = followers.stream().map(node -> update(node, 1)).toList();
    world.run(2000);
    assertThat(calls).allMatch(UpdateWaitsTest::isSaved);
  }

  private static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  private static boolean isSaved(CompletableFuture<Applied> call) {
    return call.isDone() && call.join().count() == 1;
  }

  private static boolean isInDoubt(CompletableFuture<Applied> call) {
    Refusal refusal = call.isDone() ? call.join().refusal() : null;
    return refusal != null && refusal.reason() == Refusal.Reason.UNAVAILABLE;
  }

  private CompletableFuture<Applied> update(Machine node, int records) {
    List<Rr> adds =
        IntStream.range(0, records)
            .mapToObj(_ -> new Rr(Name.of("n" + names++ + ".earth."), 731, 60, new byte[80]))
            .toList();
    long began = world.scheduler.millis();
    return node.gateway()
        .updater()
        .apply(List.of(new Transaction(EARTH, List.of(), adds)))
        .whenComplete((_, _) -> longestMs = Math.max(longestMs, world.scheduler.millis() - began));
  }
}
