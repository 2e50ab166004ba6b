package interisland.dtn.stream;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every {@link PeerStreams} in memory, and the keys of what the store holds for each. */
final class StreamTable {
  private static final int RECORDS = 3;
  private static final int OUTBOX = 4;
  private static final int INBOX = 5;

  /** An empty row that says that this island was restored or rebuilt. */
  private static final byte[] RAN_BEFORE = Keyspace.POST.key(11).toBytes();

  final SharedBodies bodies;
  private final StateContext replica;
  private final Map<String, PeerStreams> all = new TreeMap<>();
  private final Map<String, PeerStreams> changed = new TreeMap<>();
  // Each of these has all that meet its condition, and those that have changed since it was read.
  private final Map<String, PeerStreams> unacknowledged = new TreeMap<>();
  private final Map<String, PeerStreams> owedAck = new TreeMap<>();
  private final Map<String, PeerStreams> withMessage = new TreeMap<>();
  private final List<Map<String, PeerStreams>> selections =
      List.of(unacknowledged, owedAck, withMessage);

  StreamTable(StateContext replica) {
    this.replica = replica;
    bodies = new SharedBodies(replica.store());
  }

  void reload() {
    all.clear();
    changed.clear();
    replica
        .store()
        .scanPrefix(
            Keyspace.POST.key(RECORDS).toBytes(),
            (key, value) -> {
              PeerStreams them = StreamRow.read(value);
              all.put(them.island, them);
              return true;
            });
    selections.forEach(Map::clear);
    selections.forEach(selection -> selection.putAll(all));
  }

  void flush() {
    for (PeerStreams them : changed.values()) {
      replica.store().put(key(RECORDS, them).toBytes(), StreamRow.write(them));
    }
    changed.clear();
  }

  Collection<PeerStreams> all() {
    return all.values();
  }

  /** The streams of the islands that have yet to acknowledge something. */
  List<PeerStreams> awaited() {
    return select(unacknowledged, them -> them.unacknowledged() > 0);
  }

  List<PeerStreams> owedAck() {
    return select(owedAck, this::needsAck);
  }

  List<PeerStreams> withMessage() {
    return select(withMessage, PeerStreams::hasMessage);
  }

  private static List<PeerStreams> select(
      Map<String, PeerStreams> selection, Predicate<PeerStreams> condition) {
    selection.values().removeIf(condition.negate());
    return List.copyOf(selection.values());
  }

  @Nullable PeerStreams find(String island) {
    return all.get(island);
  }

  boolean has(String island) {
    return all.containsKey(island);
  }

  void noteEarlierLife() {
    replica.store().put(RAN_BEFORE, new byte[0]);
  }

  /** Whether we may have read messages of theirs, and have forgotten which. */
  boolean mayHaveForgotten(PeerStreams them) {
    return them.startedOverAt != 0 || replica.store().get(RAN_BEFORE) != null;
  }

  /** One also tells of an upgrade from 0.5, so that the other island checks its next message. */
  boolean needsAck(PeerStreams them) {
    return them.owesAck
        || them.ourEpoch != replica.epoch()
        || (!them.sentTallies && them.channels.stream().anyMatch(each -> each.delivered > 0));
  }

  boolean isOutdated(String island) {
    PeerStreams them = all.get(island);
    return them != null && them.outdated;
  }

  long unacknowledged(String island, Transport.Channel channel) {
    PeerStreams them = all.get(island);
    return them == null ? 0 : them.on(channel).unacknowledged.size();
  }

  OptionalLong unansweredSince(String island) {
    PeerStreams them = all.get(island);
    return them == null || them.unansweredSince == 0
        ? OptionalLong.empty()
        : OptionalLong.of(them.unansweredSince);
  }

  /** Gives a correspondent that is about to change, and belongs to our present epoch. */
  PeerStreams change(String island) {
    PeerStreams them = all.computeIfAbsent(island, _ -> new PeerStreams());
    if (them.channels.isEmpty()) {
      them.island = island;
      them.channels = freshStreams();
      them.mayShowKnownRollback =
          all.values().stream()
              .anyMatch(any -> any.ourEpoch == replica.epoch() && any.needsRestore());
    } else if (them.ourEpoch != replica.epoch()) {
      restart(them, false);
      them.owesAck = true;
      them.restoredSince = them.startedOverAt != 0;
      if (them.startedOverAt >= replica.epoch()) {
        // The clocks were ahead at the start over, and the other island must still see a later
        // life.
        them.startedOverAt += Math.max(1, replica.epoch() - them.ourEpoch);
      }
    }
    them.ourEpoch = replica.epoch();
    changed.put(island, them);
    selections.forEach(selection -> selection.put(island, them));
    return them;
  }

  /** Drops the messages of both directions. */
  void restart(PeerStreams them, boolean outgoingRenewed) {
    for (Transport.Channel channel : StreamState.CHANNELS) {
      bodies.release(them, channel, them.on(channel).settled(), them.on(channel).next);
    }
    replica.store().deletePrefix(key(OUTBOX, them).toBytes());
    restartIncoming(them, false);
    them.channels = freshStreams();
    them.pulses = new Pulses();
    them.outgoingRenewed = outgoingRenewed;
    them.owesRestart = true;
    them.mayShowKnownRollback = false;
    them.timeliness = new Timeliness();
  }

  void restartIncoming(PeerStreams them, boolean renewed) {
    replica.store().deletePrefix(key(INBOX, them).toBytes());
    them.channels.forEach(PeerStreams.Streams::forgetIncoming);
    them.pulses.forgetIncoming();
    them.incomingRenewed = renewed;
    them.differs = false;
  }

  static byte[] outboxKey(PeerStreams them, Transport.Channel channel, long number) {
    return outboxKey(them.island, channel, number);
  }

  static byte[] outboxKey(String island, Transport.Channel channel, long number) {
    return Keyspace.POST.key(OUTBOX).text(island).u8(channel.code()).u64(number).toBytes();
  }

  static byte[] inboxKey(PeerStreams them, Transport.Channel channel, long number) {
    return key(INBOX, them).u8(channel.code()).u64(number).toBytes();
  }

  private static List<PeerStreams.Streams> freshStreams() {
    return Stream.of(Transport.Channel.values()).map(_ -> new PeerStreams.Streams()).toList();
  }

  private static ByteWriter key(int table, PeerStreams them) {
    return Keyspace.POST.key(table).text(them.island);
  }
}
