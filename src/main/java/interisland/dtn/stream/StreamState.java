package interisland.dtn.stream;

import static interisland.dtn.stream.StreamTable.inboxKey;
import static interisland.dtn.stream.StreamTable.outboxKey;
import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.AlarmKind;
import interisland.base.health.FadingAlarms;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Transit;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.routing.Topology;
import interisland.federation.trust.Keyring;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Messages to and from other islands, as replicated state. A message is cut into fragments that
 * each fill a packet. A fragment stays in the outbox until an acknowledgement covers it, and in the
 * inbox until its message is whole and next in order. The state loop owns it.
 *
 * <p>Streams belong to a pair of epochs. Before an island has heard the other's it names none, and
 * such fragments stay valid, so first contact needs no round trip. An island refuses them if it has
 * had an earlier life, as it may have read them then. It may not know that it has, so it also does
 * if one was written before its own epoch began. On meeting a later epoch an island starts its
 * streams again, marked as renewed, and those replace any unmarked ones at the receiver.
 */
final class StreamState {
  static final List<Transport.Channel> CHANNELS = List.of(Transport.Channel.values());
  static final int ACK_PRIORITY = Packet.ACK_PRIORITY;

  /** Fragments further ahead of delivery, about 2.6 GB, are dropped and come again. */
  static final long MAX_AHEAD = 2_000_000;

  /** Room is left for the largest node numbers, epochs, time and fragment numbers. */
  static final int PIECE_BYTES = Packet.MAX_BYTES - 12 - Keyring.SEAL_OVERHEAD_BYTES - 26;

  static final int MAX_MESSAGE_FRAGMENTS =
      1 + Math.ceilDiv(Transport.MAX_MESSAGE_BYTES, Multicast.PIECE_BYTES);

  /** What comes on these may be answered with an {@link Echo} before any acknowledgement is. */
  private static final Set<Transport.Channel> ASKING =
      EnumSet.of(Transport.Channel.CONTROL, Transport.Channel.REQUEST, Transport.Channel.BULK);

  private static final int LEAST_WORK = 256;

  /** Nobody waits on one message of a feed, so a command takes this many times more of them. */
  private static final int FEED_DISCOUNT = 4;

  private static final List<Transport.Channel> BY_PRIORITY =
      CHANNELS.stream().sorted(Comparator.comparingInt(StreamState::priority)).toList();

  private static final Logger LOG = LoggerFactory.getLogger(StreamState.class);

  private final StateContext replica;
  private final KeyAlarms keyAlarms;
  private final StreamTable correspondents;
  private final SharedPayloads sharedPayloads;
  private final Supplier<Topology> topology;
  private final Custody custody;
  private final BiConsumer<CustodyQueue, Long> offer;
  private final Map<Transport.Channel, Transport.Reader> readers =
      new EnumMap<>(Transport.Channel.class);
  private final FadingAlarms badMessages;
  private Runnable rollbackListener = () -> {};
  private Consumer<String> unknownKeyListener = _ -> {};
  private long budget;
  private long spent;

  StreamState(
      StateContext replica,
      StreamTable correspondents,
      Supplier<Topology> topology,
      Custody custody,
      BiConsumer<CustodyQueue, Long> offer) {
    this.replica = replica;
    this.correspondents = correspondents;
    this.topology = topology;
    this.custody = custody;
    this.offer = offer;
    sharedPayloads = new SharedPayloads(replica.store(), this::keep);
    keyAlarms = new KeyAlarms(replica.alarms());
    badMessages = new FadingAlarms(replica.alarms(), AlarmKind.BAD_LETTER, Transit.QUIET_MS);
  }

  void clearOldAlarms() {
    keyAlarms.clearOld(replica.clock().now());
    badMessages.clearOld(replica.clock().now());
  }

  static int priority(Transport.Channel channel) {
    return 1 + (channel == Transport.Channel.BULK ? Transport.Channel.DELTA : channel).code();
  }

  static boolean isTimed(Transport.Channel channel) {
    return ASKING.contains(channel);
  }

  static boolean isAwaited(Transport.Channel channel) {
    return channel == Transport.Channel.REQUEST || channel == Transport.Channel.REPLY;
  }

  void listen(Transport.Channel channel, Transport.Reader reader) {
    readers.put(channel, reader);
  }

  void onRollback(Runnable listener) {
    rollbackListener = listener;
  }

  void onUnknownKey(Consumer<String> listener) {
    unknownKeyListener = listener;
  }

  void send(String to, Transport.Channel channel, byte[] message, boolean upkeep) {
    PeerStreams them = correspondents.change(to);
    List<byte[]> fragments =
        cut(MessageCheck.write(them, channel, message, new byte[0]), PIECE_BYTES);
    for (int i = 0; i < fragments.size(); i++) {
      post(them, append(them, channel, fragments.get(i), i == fragments.size() - 1), upkeep);
    }
  }

  /** Sends a head and a body that {@link SharedBodies} keeps, as if they were one message. */
  void sendShare(String to, Transport.Channel channel, byte[] own, byte[] body, byte[] digest) {
    PeerStreams them = correspondents.change(to);
    PeerStreams.Streams streams = them.on(channel);
    long first = streams.next;
    boolean wasSettled = streams.unacknowledged.isEmpty();
    byte[] head = MessageCheck.write(them, channel, own, body);
    correspondents.bodies.append(them, channel, head, digest, body.length, PIECE_BYTES);
    beginWait(them, streams, wasSettled);
    if (them.outdated) {
      them.owesAck = true;
    } else if (checkKey(them)) {
      var start = new StreamFrame.Piece(them.outgoingRenewed, channel, first, false, new byte[0]);
      int count = (int) (streams.next - first);
      int keyIds = topology.get().keyring().keyIds(to);
      byte[] reference =
          Outgoing.referenceToShare(to, keyIds, streamFrame(them, start), count, head, digest);
      CustodyQueue lane = new CustodyQueue(priority(channel), to, replica.island());
      long index = custody.addReferences(lane, reference, count);
      LongStream.range(index, index + count).forEach(each -> offer.accept(lane, each));
    }
  }

  private void beginWait(PeerStreams them, PeerStreams.Streams streams, boolean wasSettled) {
    if (them.unansweredSince == 0) {
      them.unansweredSince = replica.time();
    }
    if (wasSettled) {
      streams.advanced(replica.time());
    }
  }

  void pulse(String to, Transport.Channel channel, long topic, byte[] message) {
    PeerStreams them = correspondents.change(to);
    StreamFrame.Pulse pulse =
        new StreamFrame.Pulse(
            them.outgoingRenewed, channel, ++them.pulses.sent, them.on(channel).next, message);
    post(them, priority(channel), false, topic, pulse);
  }

  /** Even an empty message has one fragment. */
  static List<byte[]> cut(byte[] message, int fragmentBytes) {
    List<byte[]> fragments = new ArrayList<>();
    for (int at = 0; at < message.length || at == 0; at += fragmentBytes) {
      fragments.add(Arrays.copyOfRange(message, at, Math.min(message.length, at + fragmentBytes)));
    }
    return fragments;
  }

  /** Puts a stream's next fragment in the outbox. It is for the caller to send it. */
  StreamFrame.Piece append(
      PeerStreams them, Transport.Channel channel, byte[] bytes, boolean last) {
    PeerStreams.Streams streams = them.on(channel);
    streams.addFragment(bytes.length + Packet.MAX_BYTES - PIECE_BYTES);
    beginWait(them, streams, streams.unacknowledged.size() == 1);
    return putInOutbox(
        them, new StreamFrame.Piece(them.outgoingRenewed, channel, streams.next++, last, bytes));
  }

  void resend(String to, Transport.Channel channel, long from, long end) {
    PeerStreams them = correspondents.change(to);
    if (from <= them.on(channel).settled()) {
      them.on(channel).stalledSince = replica.time();
    }
    for (Ranges.Run run : them.on(channel).unacknowledged.within(from, end)) {
      for (long number = run.from(); number < run.to(); number++) {
        post(them, unacknowledged(them, channel, number), false);
      }
    }
  }

  /** A fragment of a shared body enters the outbox only when it is sent again. */
  private StreamFrame.Piece unacknowledged(
      PeerStreams them, Transport.Channel channel, long number) {
    byte[] stored = replica.store().get(outboxKey(them, channel, number));
    if (stored == null) {
      them.on(channel).onlyShared.remove(number, number + 1);
      return putInOutbox(them, correspondents.bodies.fragment(them, channel, number));
    }
    byte[] bytes = Arrays.copyOfRange(stored, 1, stored.length);
    return new StreamFrame.Piece(them.outgoingRenewed, channel, number, stored[0] == 1, bytes);
  }

  private StreamFrame.Piece putInOutbox(PeerStreams them, StreamFrame.Piece fragment) {
    byte[] stored = new ByteWriter().u8(fragment.last() ? 1 : 0).raw(fragment.bytes()).toBytes();
    replica.store().put(outboxKey(them, fragment.channel(), fragment.number()), stored);
    return fragment;
  }

  void acknowledge(String island) {
    PeerStreams them = correspondents.change(island);
    if (them.owesRestart) {
      announceRestart(them);
    }
    them.owesAck = false;
    them.sentTallies = true;
    StreamFrame.Body body = them.outdated ? StreamFrame.Pulse.PROBE : StreamFrame.Ack.of(them);
    post(them, ACK_PRIORITY, false, 0, body);
  }

  /** Takes a packet for this island, which may hold anything. */
  void receive(Packet packet) {
    Topology known = topology.get();
    String from = known.name(packet.source()).orElse(null);
    if (from == null) {
      // If a removed party goes on sending, its neighbour raises bad-bundles.
      if (!known.wasRemoved(packet.source())) {
        replica
            .alarms()
            .raise(
                AlarmKind.UNKNOWN_PARTY,
                "post",
                "node " + packet.source() + " writes, but is not in the federation");
      }
      return;
    }
    byte[] plain = known.keyring().open(from, StreamFrame.context(), packet.sealed()).orElse(null);
    if (plain == null) {
      if (known.keyring().namesRetiredKey(from, packet.sealed())) {
        keyAlarms.underRetiredKey(from, replica.clock().now());
      } else {
        keyAlarms.underUnknownKey(from, replica.clock().now());
        unknownKeyListener.accept(from);
      }
      return;
    }
    keyAlarms.opened(from);
    try {
      receive(correspondents.change(from), StreamFrame.read(plain), this::keep);
    } catch (MalformedException e) {
      badMessages.raise(from, String.valueOf(e.getMessage()), replica.clock().now());
    }
  }

  /** Takes a shared payload for this island, of which not even the source is proven. */
  void receive(long source, byte[] sharedPayload) {
    String from = topology.get().name(source).filter(correspondents::has).orElse(null);
    try {
      sharedPayloads.receive(from == null ? null : correspondents.change(from), sharedPayload);
    } catch (MalformedException e) {
      badMessages.raise(
          requireNonNull(from), String.valueOf(e.getMessage()), replica.clock().now());
    }
  }

  /** Takes what was opened, and delivers a bounded number of messages. */
  void deliver(List<Run> runs) {
    budget = Transport.WORK_A_COMMAND;
    runs.forEach(this::receive);
    List<PeerStreams> ready = correspondents.withMessage();
    for (Transport.Channel channel : BY_PRIORITY) {
      for (PeerStreams each : ready) {
        PeerStreams them = correspondents.change(each.island);
        while (budget > 0 && them.on(channel).hasWholeMessage()) {
          deliverKept(them, channel);
        }
      }
    }
  }

  void spend(long work) {
    spent += work;
  }

  private void receive(Run run) {
    if (!topology.get().knows(run.from())) {
      return; // it has left the federation since
    }
    keyAlarms.opened(run.from());
    try {
      receive(
          correspondents.change(run.from()),
          StreamFrame.read(run.streamFrame()),
          (them, fragment) -> take(them, run, fragment));
    } catch (MalformedException e) {
      badMessages.raise(run.from(), String.valueOf(e.getMessage()), replica.clock().now());
    }
  }

  /** A whole message that is next goes straight to its reader, and never into the store. */
  private void take(PeerStreams them, Run run, StreamFrame.Piece joined) {
    PeerStreams.Streams streams = them.on(joined.channel());
    long end = joined.number() + run.fragments();
    if (budget > 0
        && !them.differs
        && joined.last()
        && joined.renewed() == them.incomingRenewed
        && joined.number() == streams.delivered
        && streams.received.count(joined.number(), end) == 0) {
      them.owesAck = true;
      streams.received.add(joined.number(), end);
      hand(them, joined.channel(), end, joined.bytes());
    } else {
      run.split(joined).forEach(fragment -> keep(them, fragment));
    }
  }

  private void receive(
      PeerStreams them,
      StreamFrame streamFrame,
      BiConsumer<PeerStreams, StreamFrame.Piece> fragments) {
    if (streamFrame.epoch() < them.theirEpoch) {
      // It may have forgotten that it started over, and an acknowledgement tells it.
      them.owesAck |= them.theirTrueEpoch != 0 && streamFrame.epoch() >= them.theirTrueEpoch;
      return;
    }
    Tallies tallies = streamFrame.body() instanceof StreamFrame.Ack ack ? ack.tallies() : null;
    boolean hasTallies = tallies != null;
    if (hasTallies && !them.tallies && them.acks > 0) {
      them.sentTallies = false; // it ran 0.5 until now, and passed over ours
    }
    if (streamFrame.epoch() > them.theirEpoch && them.theirEpoch != 0) {
      correspondents.restart(them, true);
      replica.alarms().clear(AlarmKind.BAD_LETTER, them.island);
      them.tallies = false; // it may have been restored to 0.5
    }
    them.heardEpoch(streamFrame.epoch(), tallies);
    them.tallies |= hasTallies;

    if (!them.outdated) {
      them.heardAt = replica.time();
      them.unansweredSince = 0;
    }
    if (them.owesRestart) {
      announceRestart(them);
    }
    if (streamFrame.theirEpoch() == 0
        && (streamFrame.earliestTime() < replica.epoch()
            || correspondents.mayHaveForgotten(them))) {
      // The frame may be a replay. If not, it comes again once an acknowledgement has named our
      // epoch.
      them.owesAck = true;
      return;
    }
    if (streamFrame.theirEpoch() != 0 && streamFrame.theirEpoch() != them.announcedEpoch()) {
      // The frame was meant for an earlier life of ours, and an acknowledgement tells them of this
      // one.
      them.owesAck |= streamFrame.theirEpoch() < them.announcedEpoch();
      // A wrong clock can give an earlier life the later epoch, but they would never have
      // acknowledged this one then.
      if (streamFrame.theirEpoch() < them.announcedEpoch() || them.acks == 0) {
        announceEarlierEpoch(them);
      }
      if (streamFrame.theirEpoch() > them.announcedEpoch()) {
        hearOfLaterEpoch(them, streamFrame, tallies);
      }
      return;
    }
    if (them.outdated || (streamFrame.body() instanceof StreamFrame.Ack && !hasTallies)) {
      hearOutdated(them, streamFrame);
      return;
    }
    if (streamFrame.time() != 0) {
      them.timeliness.heard(streamFrame.time(), replica);
    }
    switch (streamFrame.body()) {
      case StreamFrame.Piece fragment -> fragments.accept(them, fragment);
      case StreamFrame.KeyFrame cover -> {
        if (keep(them, cover.head())) {
          sharedPayloads.covered(them, cover);
        }
      }
      case StreamFrame.Pulse pulse -> keep(them, pulse);
      case StreamFrame.Ack ack -> discharge(them, ack);
    }
  }

  /**
   * Takes a frame of an island that runs 0.5, or did until now. That version cannot read checked
   * messages, so nothing passes either way, and a probe goes in place of each acknowledgement. The
   * streams start again once the island shows a later version.
   */
  private void hearOutdated(PeerStreams them, StreamFrame frame) {
    if (!(frame.body() instanceof StreamFrame.Ack ack)) {
      them.owesAck = true;
      if (frame.body() instanceof StreamFrame.Pulse pulse && pulse.isProbe()) {
        them.outdated = false;
        startOver(them, false);
      }
    } else if (ack.tallies() != null) {
      them.outdated = false;
      startOver(them, numbersShowRollback(them, ack));
    } else if (them.outdated || !them.timeliness.hasHeardLaterThan(frame.time())) {
      them.owesAck |= !them.outdated; // it may have been upgraded while this was on its way
      them.outdated = true;
      them.tallies = false;
      if (numbersShowRollback(them, ack)) {
        startOver(them, true);
      }
    }
  }

  /**
   * The other island has met a later epoch of ours. That is a successor's, or a start over that we
   * have forgotten by going back in time once more. Only its acknowledgements say which.
   */
  private void hearOfLaterEpoch(PeerStreams them, StreamFrame frame, @Nullable Tallies tallies) {
    if (tallies != null && tallies.theirTrueEpoch() == them.ourEpoch) {
      replica.alarms().clear(AlarmKind.OLD_EPOCH, them.island);
      them.startedOverAt = frame.theirEpoch();
      startOver(them, true);
      return;
    }
    them.owesAck |= !(frame.body() instanceof StreamFrame.Ack);
    replica
        .alarms()
        .raise(
            AlarmKind.OLD_EPOCH,
            them.island,
            "it has met a later epoch of this island, " + frame.theirEpoch());
  }

  /**
   * A pulse that is out of place is acknowledged, which tells a sender that has gone back in time.
   */
  private void keep(PeerStreams them, StreamFrame.Pulse pulse) {
    long delivered = them.on(pulse.channel()).delivered;
    boolean kept =
        !them.differs
            && pulse.renewed() == them.incomingRenewed
            && them.pulses.add(pulse, delivered);
    them.owesAck |= !kept;
    handPulses(them, pulse.channel());
  }

  private void handPulses(PeerStreams them, Transport.Channel channel) {
    for (StreamFrame.Pulse pulse : them.pulses.takeDue(channel, them.on(channel).delivered)) {
      read(them, channel, pulse.bytes());
    }
  }

  /** Returns whether the fragment is new. */
  private boolean keep(PeerStreams them, StreamFrame.Piece fragment) {
    them.owesAck = true;
    if (fragment.renewed() && !them.incomingRenewed) {
      correspondents.restartIncoming(them, true);
      announceEarlierEpoch(them);
    }
    PeerStreams.Streams streams = them.on(fragment.channel());
    if (fragment.renewed() != them.incomingRenewed || them.differs) {
      return false;
    }
    if (streams.received.contains(fragment.number())) {
      byte[] kept =
          fragment.number() < streams.delivered
              ? null
              : replica.store().get(inboxKey(them, fragment.channel(), fragment.number()));
      if (kept != null && !Arrays.equals(kept, fragment.bytes())) {
        them.foundToDiffer();
      }
    } else if (fragment.number() < streams.delivered + MAX_AHEAD) {
      replica.store().put(inboxKey(them, fragment.channel(), fragment.number()), fragment.bytes());
      streams.received.add(fragment.number());
      if (fragment.last()) {
        streams.ends.add(fragment.number());
      }
      return true;
    }
    return false;
  }

  private void discharge(PeerStreams them, StreamFrame.Ack ack) {
    them.acks++;
    Tallies theirs = requireNonNull(ack.tallies());
    boolean current = ack.renewed() == them.outgoingRenewed;
    boolean rolledBack = numbersShowRollback(them, ack) || (current && theirs.contradictOurs(them));
    if (rolledBack || (current && theirs.showUnreadChecks(them))) {
      startOver(them, rolledBack);
      return;
    }
    them.expect(theirs);
    if (!current) {
      return;
    }
    for (Transport.Channel channel : CHANNELS) {
      long settled = them.on(channel).settled();
      for (Ranges.Run kept : Ranges.read(ack.channels().get(channel.code())).runs()) {
        for (Ranges.Run run : them.on(channel).unacknowledged.remove(kept.from(), kept.to())) {
          dropFromOutbox(them, channel, run);
        }
      }
      if (them.on(channel).settled() > settled) {
        them.on(channel).advanced(replica.time());
        correspondents.bodies.release(them, channel, settled, them.on(channel).settled());
      }
    }
  }

  private void dropFromOutbox(PeerStreams them, Transport.Channel channel, Ranges.Run run) {
    Ranges stored = new Ranges();
    stored.add(run.from(), run.to());
    them.on(channel)
        .onlyShared
        .remove(run.from(), run.to())
        .forEach(shared -> stored.remove(shared.from(), shared.to()));
    for (Ranges.Run each : stored.runs()) {
      Custody.deleteRun(replica.store(), number -> outboxKey(them, channel, number), each);
    }
  }

  /**
   * Whether the other island has had what we have not written, or we lack a fragment that we
   * acknowledged.
   */
  private static boolean numbersShowRollback(PeerStreams them, StreamFrame.Ack ack) {
    if (ack.renewed() == them.outgoingRenewed && ack.pulse() > them.pulses.sent) {
      return true;
    }
    for (Transport.Channel channel : CHANNELS) {
      PeerStreams.Streams streams = them.on(channel);
      if (ack.settled().get(channel.code()) > streams.received.firstAbsent(0)
          || coversFrom(them, ack, channel, streams.next)) {
        return true;
      }
    }
    return false;
  }

  private static boolean coversFrom(
      PeerStreams them, StreamFrame.Ack ack, Transport.Channel channel, long first) {
    return ack.renewed() == them.outgoingRenewed
        && !Ranges.read(ack.channels().get(channel.code())).within(first, Ranges.LIMIT).isEmpty();
  }

  /**
   * Our whole island has gone back in time unnoticed. Its fragment numbers would repeat and its
   * gaps never fill, so the streams start again as after a restore, and the feeds compare their
   * heads. So they do, with no alarm, if it is the other island that has run 0.5.
   */
  private void startOver(PeerStreams them, boolean rolledBack) {
    if (rolledBack) {
      StreamAlarms.raiseRolledBack(replica, them.island);
      announceRollback(them);
    }
    them.startedOverForThem = !rolledBack && !them.needsRestore();
    them.startedOverAt = Math.max(them.announcedEpoch() + 1, replica.time());
    them.restoredSince = false;
    correspondents.restart(them, false);
    them.owesAck = true;
    announceRestart(them);
  }

  /** Each island may show the same rollback, but the listener hears of it once. */
  private void announceRollback(PeerStreams witness) {
    if (!witness.mayShowKnownRollback) {
      List.copyOf(correspondents.all())
          .forEach(each -> correspondents.change(each.island).mayShowKnownRollback = true);
      rollbackListener.run();
    }
  }

  private void deliverKept(PeerStreams them, Transport.Channel channel) {
    PeerStreams.Streams streams = them.on(channel);
    Ranges.Run fragments = new Ranges.Run(streams.delivered, streams.ends.first() + 1);
    boolean tooLong = fragments.to() - fragments.from() > MAX_MESSAGE_FRAGMENTS;
    ByteWriter message = new ByteWriter();
    for (long number = fragments.from(); number < fragments.to() && !tooLong; number++) {
      message.raw(requireNonNull(replica.store().get(inboxKey(them, channel, number))));
    }
    Custody.deleteRun(replica.store(), number -> inboxKey(them, channel, number), fragments);
    hand(them, channel, fragments.to(), tooLong ? null : message.toBytes());
  }

  /** Delivers the message that ends before this fragment. Null stands for one that is too long. */
  private void hand(PeerStreams them, Transport.Channel channel, long end, byte @Nullable [] sent) {
    PeerStreams.Streams streams = them.on(channel);
    streams.ends.remove(0, end);
    byte[] message = MessageCheck.read(them, channel, sent == null ? new byte[0] : sent);
    if (message == null) {
      them.foundToDiffer();
    }
    streams.delivered = end;
    streams.awaited.removeIf(rest -> rest.number() < end);
    them.check(channel);
    if (!them.differs) {
      read(them, channel, sent == null ? null : message);
      handPulses(them, channel);
    }
  }

  private void read(PeerStreams them, Transport.Channel channel, byte @Nullable [] message) {
    Transport.Reader reader = readers.get(channel);
    spent = Math.max(LEAST_WORK, message == null ? 0 : message.length);
    try {
      if (message == null || reader == null) {
        throw new MalformedException(
            message == null ? "it is too long" : "nothing here reads them");
      }
      reader.read(them.island, message);
    } catch (UncheckedIOException e) {
      throw e; // our own disk: other nodes will not have skipped the message
    } catch (RuntimeException e) {
      LOG.warn("discarded a {} message from {}", channel, them.island, e);
      badMessages.raise(
          them.island,
          "a " + channel + " message was discarded, and is asked for again: " + e.getMessage(),
          replica.clock().now());
      if (reader != null) {
        reader.discarded(them.island);
      }
    }
    boolean feed = channel == Transport.Channel.DELTA || channel == Transport.Channel.COPY;
    budget -= feed ? spent / FEED_DISCOUNT : spent;
  }

  byte[] seal(PeerStreams them, StreamFrame.Body body) {
    return topology
        .get()
        .keyring()
        .seal(them.island, StreamFrame.context(), streamFrame(them, body).toBytes());
  }

  private StreamFrame streamFrame(PeerStreams them, StreamFrame.Body body) {
    boolean timed =
        body instanceof StreamFrame.Ack
            || (body instanceof StreamFrame.Piece fragment && isTimed(fragment.channel()));
    return new StreamFrame(
        them.announcedEpoch(),
        them.theirEpoch,
        timed ? them.timeliness.stamp(replica.time()) : 0,
        body);
  }

  private void post(PeerStreams them, StreamFrame.Piece fragment, boolean upkeep) {
    post(them, priority(fragment.channel()), upkeep, 0, fragment);
  }

  private boolean checkKey(PeerStreams them) {
    if (!topology.get().knows(them.island)) {
      replica
          .alarms()
          .raise(
              AlarmKind.NO_KEY, them.island, "messages wait for it, but no key is listed for it");
      return false;
    }
    replica.alarms().clear(AlarmKind.NO_KEY, them.island);
    return true;
  }

  private void post(
      PeerStreams them, int priority, boolean upkeep, long topic, StreamFrame.Body body) {
    if (them.outdated && priority != ACK_PRIORITY) {
      them.owesAck = true;
      return;
    }
    if (!checkKey(them)) {
      return;
    }
    Topology known = topology.get();
    CustodyQueue lane = new CustodyQueue(priority, them.island, known.self());
    if (body instanceof StreamFrame.Piece fragment) {
      int keyIds = known.keyring().keyIds(them.island);
      byte[] reference =
          Outgoing.reference(them.island, keyIds, streamFrame(them, fragment), fragment, upkeep);
      offer.accept(lane, custody.addReferences(lane, reference, 1));
    } else {
      long self = known.number(known.self());
      Packet packet =
          new Packet(self, known.number(them.island), priority, false, topic, 0, seal(them, body));
      offer.accept(lane, custody.add(lane, packet));
    }
  }

  /**
   * Once we have started over with an island, it takes even our present epoch for an earlier one.
   */
  private void announceEarlierEpoch(PeerStreams them) {
    if (them.startedOverAt == 0) {
      readers.values().stream().distinct().forEach(reader -> reader.knewEarlierEpoch(them.island));
    }
  }

  private void announceRestart(PeerStreams them) {
    them.owesRestart = false;
    readers.values().stream().distinct().forEach(reader -> reader.restarted(them.island));
  }
}
