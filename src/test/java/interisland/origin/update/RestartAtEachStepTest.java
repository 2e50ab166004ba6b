package interisland.origin.update;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.Disk;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.member.ClusterNode;
import interisland.cluster.member.Founding;
import interisland.cluster.peer.MemoryNetwork;
import interisland.cluster.state.Command;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.journal.StoredLedger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * Three nodes on RocksDB and real files, in virtual time. One is restarted again and again inside a
 * large transaction, and must each time come to hold every row and record that the leader holds.
 */
class RestartAtEachStepTest {
  private static final Name APEX = Name.of("earth.");
  private static final Name POOL = Name.of("pool.earth.");
  private static final int PARTS = 6;

  /** Each copies its large parent, so a few parts are more than one command may work on. */
  private static final int CHILDREN_A_PART = 25;

  /** One run of a process, which can be made to die just before a call to its disk. */
  private final class Node implements Disk {
    final Member member;
    final Scheduler.Host host = scheduler.newHost();
    final Alarms alarms = new Alarms();
    final List<Store> stores = new ArrayList<>();
    final RocksDisk disk;
    final ClusterNode log;
    final IslandState state;
    int callsLeft = Integer.MAX_VALUE;

    Node(Member member) {
      this.member = member;
      disk = new RocksDisk(folder.resolve(member.name()));
      Loop loop = new MortalLoop();
      var environment =
          new Environment(
              loop, loop, loop, this, network.attach(member.address()), random, () -> 1, alarms);
      log = new ClusterNode(member, members, environment, CheckpointPolicy.DEFAULT);
      var surroundings = new IslandState.Surroundings(loop, loop, () -> 1, alarms);
      state = new IslandState("earth", log.store(), new ZoneTables(), log, surroundings, _ -> {});
      StoredLedger ledger = new StoredLedger(state.store(), state.zones());
      state.keep(() -> {}, ledger::reload);
      state.add(new UpdateSubject(state, ledger, _ -> false));
      log.start(state);
    }

    boolean isDead() {
      return callsLeft <= 0;
    }

    private void call() {
      if (--callsLeft <= 0) {
        host.kill();
        throw new Death();
      }
    }

    void end() {
      host.kill();
      stores.forEach(Store::close);
      disk.close();
    }

    @Override
    public Path root() {
      return disk.root();
    }

    @Override
    public Store open(Path place) {
      call();
      stores.add(disk.open(place));
      return stores.getLast();
    }

    @Override
    public Store openCopy(@Nullable Path saved, Path working) {
      call();
      stores.add(disk.openCopy(saved, working));
      return stores.getLast();
    }

    @Override
    public long freeBytes() {
      return 1L << 40;
    }

    @Override
    public void sync(Path path) {
      call();
    }

    private final class MortalLoop implements Loop {
      @Override
      public long nanos() {
        return host.nanos();
      }

      @Override
      public void execute(Runnable task) {
        schedule(0, task);
      }

      @Override
      public void schedule(long delayMs, Runnable task) {
        host.schedule(
            delayMs,
            () -> {
              try {
                task.run();
              } catch (Death _) {
                // The test starts it again.
              }
            });
      }
    }
  }

  private static final class Death extends RuntimeException {}

  private final Scheduler scheduler = new Scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryNetwork network = new MemoryNetwork(scheduler, random);
  private final List<Member> members =
      IntStream.range(0, 3).mapToObj(i -> new Member("node-" + i, "node-" + i + ":1")).toList();
  private final List<Node> nodes = new ArrayList<>();
  @TempDir private Path folder;
  private Node leader;
  private Node victim;
  private long upload;

  @BeforeEach
  void beginTransaction() {
    for (Member member : members) {
      try (RocksDisk disk = new RocksDisk(folder.resolve(member.name()))) {
        Founding.found(disk, members, RestartAtEachStepTest::firstState);
      }
      nodes.add(new Node(member));
    }
    await(() -> nodes.stream().allMatch(node -> node.log.joined().isDone()));
    nodes.sort((one, other) -> Boolean.compare(leads(other), leads(one)));
    leader = nodes.getFirst();
    victim = nodes.getLast();
    upload = (Long) propose(new UpdateCommand.Begin(APEX));
  }

  @AfterEach
  void stop() {
    nodes.forEach(Node::end);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterEachPartOfALargeTransaction(boolean fromACheckpoint) {
    for (int part = 0; part <= PARTS; part++) {
      send(part);
      if (fromACheckpoint) {
        await(victim.log.pinCheckpoint()).close();
      }
      restart();
    }
    assertCommitted();
  }

  @Test
  void beforeEachSyncOfACheckpointAndOfTheStartAfterIt() {
    IntStream.range(0, PARTS - 1).forEach(this::send);
    int step = 0;
    for (boolean saved = false; !saved; ) {
      victim.callsLeft = ++step;
      var pin = victim.log.pinCheckpoint();
      await(() -> pin.isDone() || victim.isDead());
      saved = !victim.isDead();
      // The same count of calls also ends the next start early, if it makes that many.
      replaceVictim();
      victim.callsLeft = step;
      await(() -> victim.log.joined().isDone() || victim.isDead());
      restart();
    }
    assertThat(step).as("steps of a checkpoint").isGreaterThan(6);
    send(PARTS - 1);
    send(PARTS);
    assertCommitted();
  }

  private static byte[] firstState(Store store, Path checkpoint) {
    IslandState state =
        new LocalReplica("earth", store, new ZoneTables(), new Scheduler(), () -> 1).state;
    ZoneEditor.Builder builder = state.zones().newBuilder(APEX);
    builder.add(new Rr(APEX, Type.SOA, 60, new byte[22]));
    builder.add(new Rr(APEX, Type.NS, 60, Name.of("ns.luna.").wire()));
    for (int i = 0; i < 800; i++) {
      builder.add(new Rr(POOL, 65_300, 60, ByteBuffer.allocate(1000).putInt(i).array()));
    }
    var info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    new StoredLedger(store, state.zones()).create(builder.finish(), info, LocalReplica.EPOCH);
    state.checkpoint(checkpoint).run();
    return new byte[0];
  }

  private void send(int part) {
    List<Rr> children =
        IntStream.range(0, part == PARTS ? 0 : CHILDREN_A_PART)
            .mapToObj(i -> new Rr(Name.of(part + "-" + i + "." + POOL), Type.A, 60, new byte[4]))
            .toList();
    byte[] bytes = new Transaction(APEX, List.of(), children).toPart(null);
    var _ = propose(new UpdateCommand.Part(upload, part, part == PARTS, bytes));
  }

  private Object propose(Command<List<Object>> command) {
    return await(leader.state.propose(command)).getFirst();
  }

  private void replaceVictim() {
    victim.end();
    victim = new Node(victim.member);
    nodes.set(nodes.size() - 1, victim);
  }

  private void restart() {
    replaceVictim();
    await(victim.log.joined());
    assertEqual();
  }

  private void assertCommitted() {
    assertEqual();
    Zone zone = victim.state.view().zones().get(APEX);
    assertThat(zone.size()).isEqualTo(2 + PARTS * CHILDREN_A_PART);
  }

  /** A node that had been refilled would be equal too, so it must not have come to that. */
  private void assertEqual() {
    long position = await(leader.log.barrier());
    await(
        () ->
            victim.state.position() >= position
                && victim.state.position() == leader.state.position());
    assertThat(contents(victim).equals(contents(leader))).as("equal at %d", position).isTrue();
    assertThat(victim.alarms.active()).isEmpty();
    assertThat(victim.root().resolve("set-aside")).doesNotExist();
  }

  private static List<Object> contents(Node node) {
    var _ = node.state.beginDigest(0);
    Zone zone = node.state.view().zones().get(APEX);
    List<Object> all = new ArrayList<>(List.of(zone.head(), zone.soa()));
    zone.names().forEach(name -> all.addAll(zone.at(name)));
    node.state
        .store()
        .scan(
            new byte[0],
            new byte[] {-1},
            (key, value) -> all.add(List.of(ByteBuffer.wrap(key), ByteBuffer.wrap(value))));
    return all;
  }

  private static boolean leads(Node node) {
    return node.log.role() == ReplicatedLog.Role.LEADER;
  }

  private void await(BooleanSupplier done) {
    assertThat(scheduler.runUntil(done, 30_000)).isTrue();
  }

  private <T> T await(CompletableFuture<T> future) {
    await(future::isDone);
    return future.join();
  }
}
