package interisland.dtn.stream;

import static java.util.Objects.requireNonNull;

import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.base.store.DiskRoom;
import interisland.base.time.Loop;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.Link;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Timing;
import interisland.dtn.link.routing.Topology;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Packets that have reached this node and are not yet in the log. Every gateway hears a ground
 * station's datagrams, so a new leader already has what the old one had not committed. A follower
 * proposes packets itself when nobody else does, as when a neighbour sends to it alone. The link
 * loop owns it.
 */
final class PacketBuffer implements Link.Keeper {
  /** More are turned away, and come again. */
  private static final int MAX_WAITING =
      (int) (HeapBudget.PROCESS.bytesFor(Share.ARRIVALS) / Packet.HEAP_BYTES);

  private static final int BATCH = 128;
  private static final int MAX_SCALE = 4;
  private static final long FOLLOWER_PATIENCE_MS = 1000;
  private static final long POLL_MS = 100;

  /** Bulk packets yield for at most this long a command, or followers would propose them. */
  private static final long MAX_YIELD_MS = FOLLOWER_PATIENCE_MS / 2;

  /** They yield for at most this long a command to a member that trails. */
  private static final long MAX_PACE_MS = 3000;

  /** For this long after that, commands are small, and followers leave them to the leader. */
  private static final long PACED_MS = MAX_PACE_MS + 2 * FOLLOWER_PATIENCE_MS;

  /**
   * The fragments of our own messages in one command, which the command also applies: about three
   * segments of a feed.
   */
  private static final int BATCH_FRAGMENTS = 56;

  /**
   * A command costs far more than a packet, so the next gathers for this long for each packet of
   * the last, and at most twice as long as that did. A flow of over 100 a second thus fills its
   * commands, and a trickle waits little.
   */
  private static final long GATHER_MS = 10;

  private static final long MAX_URGENT_GATHER_MS = 50;
  private static final long MAX_BULK_GATHER_MS = 300;

  /** After a lull, only what was sent together is gathered. */
  private static final long FIRST_GATHER_MS = 2;

  private static final long LULL_MS = 250;

  private record Id(String neighbour, int session, long sequence) {
    static Id of(Arrival arrival) {
      return new Id(arrival.neighbour(), arrival.session(), arrival.sequence());
    }
  }

  private record Waiting(Arrival arrival, long since) {}

  /** A queue of arrivals, urgent or bulk. Each queue has at most one command under way. */
  private static final class Line {
    final Map<Id, Waiting> waiting = new LinkedHashMap<>();
    final long maxGatherMs;
    boolean proposing;

    /** Whether a host may wait for a packet that has come since the last command. */
    boolean awaited;

    long dueAt = Long.MAX_VALUE;
    long lullAt = Long.MIN_VALUE;
    long gatherMs;
    long proposedAt;

    Line(long maxGatherMs) {
      this.maxGatherMs = maxGatherMs;
    }
  }

  private final StateContext replica;
  private final Loop loop;
  private final Supplier<Topology> topology;
  private final Runnable renewTopology;
  private final BooleanSupplier logIsNeeded;
  private final long proposer;
  private final Line urgent = new Line(MAX_URGENT_GATHER_MS);
  private final Line bulk = new Line(MAX_BULK_GATHER_MS);
  private final Map<String, Long> takenByOthersAt = new HashMap<>();
  private long term;
  private long pacedUntil = Long.MIN_VALUE;

  PacketBuffer(
      StateContext replica,
      Loop loop,
      long proposer,
      Supplier<Topology> topology,
      Runnable renewTopology,
      BooleanSupplier logIsNeeded) {
    this.logIsNeeded = logIsNeeded;
    this.renewTopology = renewTopology;
    this.topology = topology;
    this.replica = replica;
    this.loop = loop;
    this.proposer = proposer;
  }

  @Override
  public boolean arrived(Arrival arrival) {
    int priority = Packet.read(arrival.packet()).priority();
    Line line = priority < Packet.BULK_PRIORITY ? urgent : bulk;
    if (line.waiting.size() >= MAX_WAITING) {
      return false;
    }
    line.waiting.put(Id.of(arrival), new Waiting(arrival, millis()));
    line.gatherMs = millis() >= line.lullAt ? FIRST_GATHER_MS : line.gatherMs;
    line.awaited |= priority >= Packet.NOTICE_PRIORITY && priority < Packet.BULK_PRIORITY;
    proposeIn(line.waiting.size() == BATCH_FRAGMENTS && leads() ? 0 : gatherMs(line), line);
    line.lullAt = millis() + LULL_MS;
    return true;
  }

  @Override
  public DiskRoom room() {
    return replica.log().diskRoom();
  }

  @Override
  public void progressed(Progress progress) {
    report(TransportCommand.Sent.of(term, progress));
  }

  @Override
  public void tellLeader(byte[] note) {
    replica.log().tellLeader(note);
  }

  @Override
  public CompletableFuture<?> caughtUp() {
    return replica.log().barrier().thenRunAsync(renewTopology, replica.loop());
  }

  /** A sender does not look again at what it has let go, so while it leads the news must get in. */
  private void report(TransportCommand.Sent sent) {
    var _ =
        replica
            .propose(sent)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && leads()) {
                    loop.schedule(POLL_MS, () -> report(sent));
                  }
                });
  }

  void leadAs(long next) {
    term = next;
  }

  /** A command with this packet was applied. */
  void settled(Arrival arrival, long by) {
    urgent.waiting.remove(Id.of(arrival));
    bulk.waiting.remove(Id.of(arrival));
    if (by != proposer) {
      takenByOthersAt.put(arrival.neighbour(), millis());
    }
  }

  /**
   * Each neighbour past a few adds to the gathering of what no host waits for. A fleet's
   * acknowledgements and heartbeats would otherwise take a log entry each.
   */
  private long gatherMs(Line line) {
    Topology known = topology.get();
    int crowd = known.routes().plan().neighbourCount(known.self()) - Timing.FEW_NEIGHBOURS;
    long crowdMs =
        (long) (Math.min(Timing.MAX_CROWD_GATHER_MS, GATHER_MS * crowd) / replica.clock().speed());
    return line.awaited
        ? line.gatherMs
        : Math.max(line.gatherMs, Math.min(Timing.MAX_CROWD_GATHER_MS, crowdMs));
  }

  private void proposeIn(long delayMs, Line line) {
    long at = millis() + delayMs;
    if (!line.proposing && !line.waiting.isEmpty() && at < line.dueAt) {
      line.dueAt = at;
      loop.schedule(
          delayMs,
          () -> {
            if (line.dueAt == at) {
              line.dueAt = Long.MAX_VALUE;
              propose(line);
            }
          });
    }
  }

  private void propose(Line line) {
    if (line.equals(bulk) && bulkYields()) {
      proposeIn(GATHER_MS, line);
      return;
    }
    List<Arrival> batch =
        line.waiting.values().stream()
            .limit((long) BATCH * scale(line))
            .filter(waiting -> leads() || isNeglected(waiting, line))
            .map(Waiting::arrival)
            .toList();
    if (batch.isEmpty()) {
      line.gatherMs = POLL_MS;
      proposeIn(POLL_MS, line);
      return;
    }
    // In a fast lab, packets are waited for no longer in mission time.
    long most = Math.max(GATHER_MS, (long) (line.maxGatherMs / replica.clock().speed()));
    most = Math.clamp(2 * (millis() - line.proposedAt), GATHER_MS, most);
    line.gatherMs = Math.min(most, GATHER_MS * batch.size());
    line.proposedAt = millis();
    line.proposing = true;
    line.awaited &= line.waiting.size() > BATCH_FRAGMENTS;
    var _ =
        replica
            .propose(command(batch, line))
            .whenCompleteAsync(
                (_, failure) -> {
                  line.proposing = false;
                  boolean full = line.waiting.size() >= BATCH_FRAGMENTS;
                  proposeIn(failure != null ? POLL_MS : full ? 0 : gatherMs(line), line);
                },
                loop);
  }

  private boolean bulkYields() {
    long waited = millis() - bulk.proposedAt;
    if (replica.log().isAnyTrailing()) {
      pacedUntil = millis() + PACED_MS;
      return waited < MAX_PACE_MS;
    }
    return waited < MAX_YIELD_MS && logIsNeeded.getAsBoolean();
  }

  /** A member that is short of CPU can take over a second for a command of the usual size. */
  private boolean isPaced(Line line) {
    return line.equals(bulk) && millis() < pacedUntil;
  }

  private TransportCommand command(List<Arrival> batch, Line line) {
    Reassembly assembly = new Reassembly(topology.get());
    int fragments = isPaced(line) ? BATCH_FRAGMENTS / 4 : BATCH_FRAGMENTS * scale(line);
    int messages = isPaced(line) ? 1 : 2;
    for (int i = 0; i < batch.size() && !assembly.has(fragments, messages); i++) {
      assembly.add(batch.get(i));
    }
    long recent = millis() - line.maxGatherMs;
    return assembly.finish(
        proposer, first -> requireNonNull(line.waiting.get(Id.of(first))).since > recent);
  }

  /**
   * One command at a time takes in only a batch for each commit, which on a slow island is less
   * than the link brings. Hosts wait for urgent packets, so their backlog goes in larger batches.
   */
  private int scale(Line line) {
    return line.equals(urgent) ? Math.clamp(line.waiting.size() / BATCH, 1, MAX_SCALE) : 1;
  }

  private boolean isNeglected(Waiting waiting, Line line) {
    long before = millis() - (isPaced(line) ? PACED_MS : FOLLOWER_PATIENCE_MS);
    return waiting.since < before
        && takenByOthersAt.getOrDefault(waiting.arrival.neighbour(), before) <= before;
  }

  private boolean leads() {
    return replica.log().role() == ReplicatedLog.Role.LEADER;
  }

  private long millis() {
    return loop.nanos() / 1_000_000;
  }
}
