package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.MalformedException;
import interisland.cluster.state.LocalReplica;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A post for tests of its users: messages cross after a delay, and wait while a link is closed. */
public final class MemoryTransport implements Transport {
  /** A message that was sent. */
  public record StreamMessage(String from, String to, Channel channel, byte[] bytes) {}

  /** The islands that can write to each other. */
  public static final class Network {
    public final List<StreamMessage> sent = new ArrayList<>();

    /** Those of the messages that were sent as upkeep. */
    public final List<StreamMessage> upkeep = new ArrayList<>();

    public long delayMs = 50;

    /** Whether an unreadable message is discarded, as the real post does, or fails the test. */
    public boolean discards;

    /** What the BULK channel takes longer. */
    public long bulkDelayMs;

    /** Which messages never arrive. */
    public Predicate<StreamMessage> lost = _ -> false;

    /** If above 0, the rate of each island's link. */
    public long bytesPerSecond;

    /** What becomes of each message that is sent. */
    public UnaryOperator<StreamMessage> damage = message -> message;

    /** Messages that are sent from now on lie at a relay until this time. */
    public long notBeforeNanos;

    public BiPredicate<String, String> open = (from, to) -> true;

    /** Whether a closed link seems to have room, and shows only in what goes unacknowledged. */
    public boolean silenceUnnoticed;

    private final Map<String, MemoryTransport> posts = new HashMap<>();

    /** Adds an island. One that was there before starts afresh, and the others hear of it. */
    public MemoryTransport join(LocalReplica replica) {
      String island = replica.state.island();
      MemoryTransport transport = new MemoryTransport(this, replica);
      MemoryTransport old = posts.put(island, transport);
      if (old != null) {
        old.queued.clear();
        transport.startOver();
      }
      return transport;
    }
  }

  private record Waiting(long dueNanos, StreamMessage message) {}

  /** The islands that are taken to run 0.5. Their messages still pass. */
  public final Set<String> outdated = new HashSet<>();

  private final Network network;
  private final LocalReplica replica;
  private final Map<Channel, Reader> readers = new EnumMap<>(Channel.class);
  private final List<Waiting> queued = new ArrayList<>();
  private long busyUntilNanos;

  private MemoryTransport(Network network, LocalReplica replica) {
    this.network = network;
    this.replica = replica;
    replica.state.loop().repeat(10, this::deliver);
  }

  /**
   * The others drop what they had for this island and hear of its new epoch, as after a restore.
   */
  public void startOver() {
    String island = replica.state.island();
    for (MemoryTransport other : new TreeMap<>(network.posts).values()) {
      if (!other.equals(this)) {
        other.queued.removeIf(waiting -> waiting.message().to().equals(island));
        other.replica.entry(
            () -> other.readers.values().forEach(reader -> reader.restarted(island)));
      }
    }
  }

  @Override
  public boolean isOutdated(String island) {
    return outdated.contains(island);
  }

  private void deliver() {
    for (Waiting waiting : List.copyOf(queued)) {
      StreamMessage message = waiting.message();
      MemoryTransport to = network.posts.get(message.to());
      if (to != null
          && waiting.dueNanos() <= replica.state.loop().nanos()
          && network.open.test(message.from(), message.to())) {
        queued.remove(waiting);
        to.receive(message);
      }
    }
  }

  /** Hands this island a message at once, as a test of bad input does. */
  public void receive(StreamMessage message) {
    Reader reader = readers.get(message.channel());
    replica.entry(
        () -> {
          try {
            reader.read(message.from(), message.bytes());
          } catch (MalformedException e) {
            if (!network.discards) {
              throw e;
            }
            reader.discarded(message.from());
          }
        });
  }

  @Override
  public void listen(Channel channel, Reader reader) {
    readers.put(channel, reader);
  }

  @Override
  public void send(String to, Channel channel, byte[] bytes, boolean upkeep) {
    send(to, channel, bytes);
    if (upkeep) {
      network.upkeep.add(network.sent.getLast());
    }
  }

  @Override
  public void send(String to, Channel channel, byte[] bytes) {
    assertThat(bytes.length).isLessThanOrEqualTo(MAX_MESSAGE_BYTES);
    StreamMessage message =
        network.damage.apply(new StreamMessage(replica.state.island(), to, channel, bytes));
    network.sent.add(message);
    long leavesNanos = replica.state.loop().nanos();
    if (network.bytesPerSecond > 0) {
      leavesNanos = Math.max(leavesNanos, busyUntilNanos);
      leavesNanos += bytes.length * 1_000_000_000L / network.bytesPerSecond;
      busyUntilNanos = leavesNanos;
    }
    long dueNanos =
        leavesNanos
            + (network.delayMs + (channel == Channel.BULK ? network.bulkDelayMs : 0)) * 1_000_000;
    if (!network.lost.test(message)) {
      queued.add(new Waiting(Math.max(dueNanos, network.notBeforeNanos), message));
    }
  }

  @Override
  public long room(String to, Channel channel) {
    if (!(network.silenceUnnoticed || network.open.test(replica.state.island(), to))
        || busyUntilNanos > replica.state.loop().nanos() + 500_000_000) {
      return 0;
    }
    return network.bytesPerSecond > 0 ? network.bytesPerSecond / 2 : MAX_MESSAGE_BYTES / 2;
  }

  @Override
  public OptionalLong roundTrip(String to, long time) {
    return OptionalLong.of(time + 2 * network.delayMs);
  }

  @Override
  public Echo echo(String to) {
    return Echo.NONE;
  }

  /** Messages are taken to come at once, so only the plan limits what is believed. */
  @Override
  public long writtenAfter(String from, Echo echo) {
    return replica.state.time();
  }

  @Override
  public OptionalLong unansweredSince(String island) {
    return OptionalLong.empty();
  }

  @Override
  public OptionalLong unacknowledgedSince(String island, Channel channel) {
    return queued.stream()
        .filter(
            each ->
                network.silenceUnnoticed
                    && each.message().to().equals(island)
                    && each.message().channel() == channel)
        .mapToLong(
            each ->
                replica.state.clock().now()
                    + (each.dueNanos() - replica.state.loop().nanos()) / 1_000_000
                    - network.delayMs)
        .min();
  }
}
