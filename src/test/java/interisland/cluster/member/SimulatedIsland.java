package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.MemoryDisk;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.Programs;
import interisland.cluster.log.ReplicatedLog.Role;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.peer.MemoryNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The production log of one island in virtual time, with its invariants checked at every step. */
public final class SimulatedIsland {
  /** One machine, whose process and disk come and go. */
  public final class Node {
    public final Member member;
    public MemoryDisk disk = new MemoryDisk();
    Scheduler.Host raft;
    public Scheduler.Host state;
    Scheduler.Host background;
    public ClusterNode log;
    public ChainMachine machine;
    public Alarms alarms;
    boolean up;
    long clockErrorMs;
    public LongPredicate failsOn = _ -> false;

    /** How much longer than usual each piece of background work takes. */
    long backgroundMs;

    /** Time that its state loop seems to have spent besides. */
    public long lostNanos;

    /** The formats of the program that it runs, and of the newest in its package. */
    int format = ReplicatedMachine.NEWEST_FORMAT;

    int packageFormat = format;

    boolean newestTakesPeers = true;
    Readers readers = Readers.NONE;

    Node(String name) {
      member = new Member(name, name + ":1");
    }

    public void start() {
      raft = scheduler.newHost();
      state = scheduler.newHost();
      background = scheduler.newHost();
      alarms = new Alarms();
      machine = null;
      Scheduler.Host slow = background;
      Environment environment =
          new Environment(
              raft,
              costly(state),
              task -> slow.schedule(backgroundMs + random.nextInt(20), task),
              disk,
              network.attach(member.address()),
              random,
              clock(),
              alarms);
      log =
          new ClusterNode(
              member, nodes.stream().map(node -> node.member).toList(), environment, policy);
      machine = new ChainMachine(log.store(), witness);
      machine.failsOn = number -> failsOn.test(number);
      machine.rules = format - ReplicatedMachine.NEWEST_FORMAT;
      log.comeWith(
          new Programs(
              format,
              packageFormat,
              () -> newestTakesPeers,
              next -> background.execute(() -> become(next))));
      log.serve(readers);
      ClusterNode own = log;
      log.start(
          machine,
          () -> CompletableFuture.completedFuture(shown == null ? own.status().voters() : shown));
      up = true;
      long floor = highestApplied();
      watch(
          log.joined(),
          position ->
              assertThat(position)
                  .as("joined past all that was applied before the start")
                  .isGreaterThan(floor));
    }

    MissionClock clock() {
      return () -> scheduler.millis() + clockErrorMs;
    }

    private void become(int next) {
      format = next;
      restartOn(disk);
    }

    /** A loop whose clock also counts the time that commands are meant to have taken. */
    private Loop costly(Loop loop) {
      return new Loop() {
        @Override
        public long nanos() {
          return loop.nanos() + (machine == null ? 0 : machine.work * commandNanos) + lostNanos;
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
          loop.schedule(delayMs, task);
        }

        @Override
        public void execute(Runnable task) {
          loop.execute(task);
        }
      };
    }

    public void kill() {
      hosts().forEach(Scheduler.Host::kill);
      disk.crash(random);
      up = false;
    }

    public void restartOn(MemoryDisk other) {
      kill();
      disk = other;
      start();
    }

    public List<Scheduler.Host> hosts() {
      return List.of(raft, state, background);
    }

    public CompletableFuture<Object> propose(int size) {
      long number = ++commands;
      proposers.put(number, log);
      CompletableFuture<Object> result = log.propose(ChainMachine.command(number, size));
      watch(
          result,
          value -> {
            assertThat(value).as("the result is this command's").isEqualTo(number);
            acknowledged.add(number);
          });
      return result;
    }

    CompletableFuture<Long> barrier() {
      long floor = highestApplied();
      ChainMachine own = machine;
      CompletableFuture<Long> result = log.barrier();
      watch(
          result,
          _ ->
              assertThat(own.position)
                  .as("a barrier passes all that was applied before it")
                  .isGreaterThan(floor));
      return result;
    }

    public boolean serves() {
      return up && log.role() != Role.CATCHING_UP;
    }

    ClusterStatus.Condition condition() {
      return log.status().condition();
    }

    public List<String> alarmKinds() {
      return alarms.active().stream().map(Alarms.Alarm::kind).toList();
    }
  }

  private record State(long hash, List<Member> voters) {}

  public final Scheduler scheduler = new Scheduler();
  public final RandomGenerator random;
  public final MemoryNetwork network;
  public final List<Node> nodes = new ArrayList<>();
  public final List<Long> acknowledged = new ArrayList<>();

  /** If set, the voters that readers are stuck at. */
  List<Member> shown;

  /** Whether nodes must have the same state at each position. */
  public boolean compares = true;

  /** How long a command seems to take to apply. Set it before any is proposed. */
  long commandNanos;

  private final CheckpointPolicy policy;
  private final NavigableMap<Long, State> history = new TreeMap<>();
  private final Map<Long, ClusterNode> proposers = new HashMap<>();
  private final Map<ClusterNode, Long> lastApplied = new HashMap<>();
  private long commands;
  private long applied;
  private Throwable violation;

  private final ChainMachine.Witness witness =
      new ChainMachine.Witness() {
        @Override
        public void command(long position, long number, long count) {
          if (count > applied) {
            applied = count;
            Long before = lastApplied.put(proposers.get(number), number);
            assertThat(before == null || before < number)
                .as("a node's commands apply in the order proposed")
                .isTrue();
          }
        }

        @Override
        public void state(long position, long hash, List<Member> voters) {
          State state = new State(hash, voters);
          if (compares && !history.computeIfAbsent(position, _ -> state).equals(state)) {
            throw new AssertionError("nodes disagree at position " + position);
          }
        }
      };

  /** Founds and starts the nodes, with checkpoints every few dozen entries. */
  public SimulatedIsland(long seed, int size) {
    this(seed, size, new CheckpointPolicy(16 << 10, 1000, 32 << 10));
  }

  public SimulatedIsland(long seed, int size, CheckpointPolicy policy) {
    this.policy = policy;
    random = new SplittableRandom(seed);
    network = new MemoryNetwork(scheduler, random);
    IntStream.range(0, size).forEach(_ -> newNode());
    Path first = Founding.found(nodes.getFirst().disk, members(), ChainMachine.first("input"));
    nodes.stream().skip(1).forEach(node -> Founding.foundLike(node.disk, first));
    nodes.forEach(Node::start);
  }

  public Node newNode() {
    nodes.add(new Node("node-" + nodes.size()));
    return nodes.getLast();
  }

  public List<Member> members() {
    return nodes.stream().map(node -> node.member).toList();
  }

  /** The voters at the last position that any node has applied. */
  List<Node> voters() {
    return nodes.stream()
        .filter(
            node ->
                history.isEmpty() || history.lastEntry().getValue().voters().contains(node.member))
        .toList();
  }

  /** For a new founding, whose positions mean something else. */
  public void forgetHistory() {
    history.clear();
  }

  public long nextCommand() {
    return commands + 1;
  }

  public long highestApplied() {
    return history.isEmpty() ? 0 : history.lastKey();
  }

  public Node leader() {
    await(
        "a leader",
        () -> nodes.stream().anyMatch(node -> node.up && node.log.role() == Role.LEADER),
        5000);
    return nodes.stream()
        .filter(node -> node.up && node.log.role() == Role.LEADER)
        .findFirst()
        .orElseThrow();
  }

  public List<Node> followers() {
    Node leader = leader();
    return voters().stream().filter(node -> !node.equals(leader)).toList();
  }

  void isolate(Node node) {
    for (Node other : nodes) {
      network.cut(node.member.address(), other.member.address());
      network.cut(other.member.address(), node.member.address());
    }
  }

  public void hangUp(Node from, List<Node> to) {
    to.forEach(other -> network.hangUp(from.member.address(), other.member.address()));
  }

  public void run(long millis) {
    scheduler.runFor(millis);
    check();
  }

  public void await(String what, BooleanSupplier done, long limitMs) {
    boolean happened = scheduler.runUntil(done, limitMs);
    check();
    if (!happened) {
      throw new AssertionError(
          "no progress: "
              + what
              + nodes.stream()
                  .filter(node -> node.up)
                  .map(
                      node ->
                          "\n"
                              + node.member.name()
                              + " "
                              + node.log.status()
                              + node.alarms.active())
                  .collect(Collectors.joining()));
    }
  }

  public <T> T await(CompletableFuture<T> future) {
    await("a future", future::isDone, 60_000);
    return future.join();
  }

  /** Commits commands one at a time. */
  public void write(Node through, int count) {
    IntStream.range(0, count).forEach(_ -> await(through.propose(100)));
  }

  /** Every running voter takes a command, and then holds all that was ever acknowledged. */
  public void assertConverges() {
    List<Node> running = voters().stream().filter(node -> node.up).toList();
    await("every voter serves", () -> running.stream().allMatch(Node::serves), 30_000);
    running.forEach(node -> write(node, 1));
    for (Node node : running) {
      await(node.barrier());
      assertThat(acknowledged.stream().filter(number -> !node.machine.holds(number)))
          .as("acknowledged commands that are lost")
          .isEmpty();
    }
  }

  /** A future would swallow a failed check, so it is kept for the scheduler's caller. */
  <T> void watch(CompletableFuture<T> future, Consumer<T> check) {
    var _ =
        future
            .thenAccept(check)
            .exceptionally(
                failure -> {
                  if (!(failure.getCause() instanceof Refusal)) {
                    violation = failure;
                  }
                  return null;
                });
  }

  private void check() {
    if (violation != null) {
      throw new AssertionError(violation.getCause());
    }
  }
}
