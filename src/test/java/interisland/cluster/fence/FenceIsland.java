package interisland.cluster.fence;

import interisland.base.time.Scheduler;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Member;
import interisland.cluster.state.View;
import interisland.zone.Zones;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Fences on a lossy network in virtual time, over a log that each applies at its own pace. */
final class FenceIsland {
  private static final Zones NO_ZONES =
      (Zones)
          Proxy.newProxyInstance(
              Zones.class.getClassLoader(), new Class<?>[] {Zones.class}, (a, b, c) -> null);

  /** An update has by then left a peer behind that builds nothing. */
  static final int STALL_MS = 1600;

  private static final String FOUNDING = "tharsis 1";

  final Scheduler scheduler = new Scheduler();
  final Scheduler.Host world = scheduler.newHost();
  final Random random;
  final List<View> log = new ArrayList<>();
  final Map<String, Node> nodes = new TreeMap<>();
  final Set<String> cutLinks = new HashSet<>();

  /** What each datagram to or from a node takes besides the usual delay. */
  final Map<String, Integer> furtherMicros = new TreeMap<>();

  final List<Runnable> recording = new ArrayList<>();
  double loss;
  int leastDelayMicros = 1;
  int delayMicros = 100;
  long datagrams;

  /** One run of one node. */
  final class Node {
    final String name;
    final Scheduler.Host host = scheduler.newHost();
    final Fence fence;
    int applyMicros = 200;
    int passedQueryMicros;
    boolean fetchesCheckpoints = true;
    boolean joined;
    private long busyUntil;
    private int applied = -1;
    private final int joinAt = log.size() - 1;

    Node(String name) {
      this.name = name;
      fence =
          new Fence(
              new Member(name, name),
              Member::address,
              host,
              (to, bytes) -> send(name, to, bytes),
              new Random(random.nextLong()));
      fence.useSecret("secret".getBytes(StandardCharsets.UTF_8));
      fence.answerPassed(queries -> queries.forEach(this::answer));
      nodes.put(name, this);
      apply(random.nextInt(log.size()));
    }

    /** As the log does it: the giver first applies all that was committed when it was asked. */
    void askForFloor(Node giver) {
      giver.host.execute(() -> giver.giveFloor(this, log.size() - 1));
    }

    private void giveFloor(Node asker, int read) {
      if (applied < read) {
        host.schedule(1, () -> giveFloor(asker, read));
        return;
      }
      Floor floor = fence.floorForPeer(1).orElseThrow();
      if (floor.voters().contains(new Member(asker.name, asker.name))) {
        asker.host.schedule(random.nextInt(20), () -> asker.fence.count(FOUNDING, floor));
      }
    }

    private void answer(PassedQuery query) {
      var _ =
          takeTurn()
              .thenCompose(_ -> fence.read())
              .thenApply(view -> ByteBuffer.allocate(8).putLong(view.position()).array())
              .thenAccept(query.reply());
    }

    private CompletableFuture<Long> pass() {
      CompletableFuture<byte[]> answer = new CompletableFuture<>();
      fence.pass(List.of(new PassedQuery(new byte[1], answer::complete)));
      return answer.thenCompose(
          bytes ->
              bytes.length == 0
                  ? CompletableFuture.failedFuture(Reads.noMajority())
                  : CompletableFuture.completedFuture(ByteBuffer.wrap(bytes).getLong()));
    }

    /** Passed queries queue for the node's CPU. */
    private CompletableFuture<Boolean> takeTurn() {
      if (passedQueryMicros == 0) {
        return CompletableFuture.completedFuture(true);
      }
      CompletableFuture<Boolean> turn = new CompletableFuture<>();
      busyUntil = Math.max(busyUntil, host.nanos()) + 1000L * passedQueryMicros;
      host.scheduleNanos(busyUntil - host.nanos(), () -> turn.complete(true));
      return turn;
    }

    /** A start replays from an old checkpoint, and a node far behind may be sent a new one. */
    private void apply(int index) {
      if (index > applied) {
        applied = index;
        fence.publish(log.get(index));
      }
      if (!joined && applied >= joinAt) {
        joined = true;
        fence.join(FOUNDING);
      }
      host.scheduleNanos(
          1000L * (applyMicros / 2 + random.nextInt(applyMicros)),
          () -> {
            int last = log.size() - 1;
            boolean skip = fetchesCheckpoints && last - applied > 20 && random.nextInt(10) == 0;
            apply(skip ? last : Math.min(applied + 1, last));
          });
    }

    /** What a lookup does: the position that it was answered from, here or by a peer. */
    CompletableFuture<Long> lookUp() {
      return fence
          .readPromptly()
          .thenCompose(
              view ->
                  view.isPresent()
                      ? CompletableFuture.completedFuture(view.get().position())
                      : pass());
    }
  }

  FenceIsland(long seed, String... names) {
    random = new Random(seed);
    commit(List.of(names));
    for (String name : names) {
      start(name);
    }
    scheduler.runFor(5);
  }

  Node start(String name) {
    Node old = nodes.get(name);
    if (old != null) {
      old.host.kill();
    }
    return new Node(name);
  }

  Node node(String name) {
    return nodes.get(name);
  }

  List<String> voters() {
    return log.getLast().voters().stream().map(Member::name).toList();
  }

  long commit(List<String> voters) {
    long position = log.isEmpty() ? 0 : log.getLast().position() + 1 + random.nextInt(3);
    log.add(
        new View(position, voters.stream().map(name -> new Member(name, name)).toList(), NO_ZONES));
    return position;
  }

  long commit() {
    return commit(voters());
  }

  private void send(String from, String to, byte[] datagram) {
    datagrams++;
    if (cutLinks.contains(from + to) || random.nextDouble() < loss) {
      return;
    }
    Runnable arrive =
        () -> {
          Node node = nodes.get(to);
          node.host.execute(
              () -> {
                byte[] reply = node.fence.receive(datagram);
                if (reply != null) {
                  send(to, from, reply);
                }
              });
        };
    if (recording.size() < 5000) {
      recording.add(arrive);
    }
    int further = furtherMicros.getOrDefault(from, 0) + furtherMicros.getOrDefault(to, 0);
    world.scheduleNanos(1000L * (leastDelayMicros + further + random.nextInt(delayMicros)), arrive);
  }
}
