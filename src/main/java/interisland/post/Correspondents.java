package interisland.post;

import interisland.codec.ByteWriter;
import interisland.codec.Cbor;
import interisland.state.Replica;
import interisland.store.Keyspace;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Every {@link Correspondent} in memory, and the keys of what the store holds for each. */
final class Correspondents {
  private static final int RECORDS = 3;
  private static final int OUTBOX = 4;
  private static final int INBOX = 5;

  final SharedBodies bodies;
  private final Replica replica;
  private final Map<String, Correspondent> all = new TreeMap<>();
  private final Map<String, Correspondent> changed = new TreeMap<>();
  private final Map<String, Correspondent> busy = new TreeMap<>();

  Correspondents(Replica replica) {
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
              Correspondent them = Cbor.decode(value, Correspondent.class);
              all.put(them.island, them);
              return true;
            });
    busy.clear();
    busy.putAll(all);
  }

  void flush() {
    for (Correspondent them : changed.values()) {
      replica.store().put(key(RECORDS, them).toBytes(), Cbor.encode(them));
    }
    changed.clear();
  }

  Collection<Correspondent> all() {
    return all.values();
  }

  /** Those with anything to acknowledge, deliver or wait for. Idle ones cost nothing. */
  List<Correspondent> busy() {
    busy.values()
        .removeIf(them -> !needsReceipt(them) && them.unacknowledged() == 0 && !them.hasLetter());
    return List.copyOf(busy.values());
  }

  boolean has(String island) {
    return all.containsKey(island);
  }

  boolean needsReceipt(Correspondent them) {
    return them.owesReceipt || them.ourEpoch != replica.epoch();
  }

  int format(String island) {
    Correspondent them = all.get(island);
    return them == null ? 1 : Math.clamp(them.theirFormat, 1, replica.format());
  }

  long unacknowledged(String island, Post.Channel channel) {
    Correspondent them = all.get(island);
    return them == null ? 0 : them.on(channel).unacknowledged.size();
  }

  OptionalLong unansweredSince(String island) {
    Correspondent them = all.get(island);
    return them == null || them.unansweredSince == 0
        ? OptionalLong.empty()
        : OptionalLong.of(them.unansweredSince);
  }

  /** Gives a correspondent that is about to change, and belongs to our present epoch. */
  Correspondent change(String island) {
    Correspondent them = all.computeIfAbsent(island, _ -> new Correspondent());
    if (them.channels.isEmpty()) {
      them.island = island;
      them.channels = freshStreams();
    } else if (them.ourEpoch != replica.epoch()) {
      restart(them, false);
      them.owesReceipt = true;
    }
    them.ourEpoch = replica.epoch();
    changed.put(island, them);
    busy.put(island, them);
    return them;
  }

  /** Drops the letters of both directions. */
  void restart(Correspondent them, boolean outgoingRenewed) {
    for (Post.Channel channel : Mail.CHANNELS) {
      bodies.release(them, channel, them.on(channel).settled(), them.on(channel).next);
    }
    replica.store().deletePrefix(key(OUTBOX, them).toBytes());
    restartIncoming(them, false);
    them.channels = freshStreams();
    them.outgoingRenewed = outgoingRenewed;
    them.owesRestart = true;
    them.theirFormat = 0;
  }

  void restartIncoming(Correspondent them, boolean renewed) {
    replica.store().deletePrefix(key(INBOX, them).toBytes());
    them.channels.forEach(Correspondent.Streams::forgetIncoming);
    them.incomingRenewed = renewed;
  }

  static byte[] outboxKey(Correspondent them, Post.Channel channel, long number) {
    return outboxKey(them.island, channel, number);
  }

  static byte[] outboxKey(String island, Post.Channel channel, long number) {
    return Keyspace.POST.key(OUTBOX).text(island).u8(channel.code()).u64(number).toBytes();
  }

  static byte[] inboxKey(Correspondent them, Post.Channel channel, long number) {
    return key(INBOX, them).u8(channel.code()).u64(number).toBytes();
  }

  private static List<Correspondent.Streams> freshStreams() {
    return Stream.of(Post.Channel.values()).map(_ -> new Correspondent.Streams()).toList();
  }

  private static ByteWriter key(int table, Correspondent them) {
    return Keyspace.POST.key(table).text(them.island);
  }
}
