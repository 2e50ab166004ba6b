package interisland.dtn.stream;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.routing.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes one command of packets that have arrived. It opens those that are for this island and joins
 * their fragments, so that the log holds whole messages and no node decrypts them as it applies.
 */
final class Reassembly {
  private record Opened(
      Arrival arrival, String from, StreamFrame streamFrame, StreamFrame.Piece fragment) {
    boolean isFollowedBy(Opened next) {
      return !fragment.last()
          && fragment.bytes().length == StreamState.PIECE_BYTES
          && next.fragment.bytes().length > 0
          && next.fragment.bytes().length <= StreamState.PIECE_BYTES
          && next.fragment.number() == fragment.number() + 1
          && next.fragment.channel() == fragment.channel()
          && next.fragment.renewed() == fragment.renewed()
          && next.from.equals(from)
          && next.streamFrame.epoch() == streamFrame.epoch()
          && next.streamFrame.theirEpoch() == streamFrame.theirEpoch();
    }
  }

  private record Session(String neighbour, int number) {}

  /** Repair brings lost fragments late. */
  private static final Comparator<Opened> STREAM_ORDER =
      Comparator.comparing(Opened::from)
          .thenComparing(each -> each.fragment.channel())
          .thenComparingLong(each -> each.fragment.number());

  private final Topology topology;
  private final List<Opened> fragments = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private final List<Arrival> sealed = new ArrayList<>();
  private final Map<Session, Ranges> heard = new LinkedHashMap<>();
  private int ends;

  Reassembly(Topology topology) {
    this.topology = topology;
  }

  /** Whether at least so many fragments have been gathered, and they end so many messages. */
  boolean has(int count, int messages) {
    return fragments.size() >= count && ends >= messages;
  }

  void add(Arrival arrival) {
    Packet packet = Packet.read(arrival.packet());
    String from = topology.name(packet.source()).orElse("");
    StreamFrame streamFrame = open(from, packet);
    // A cover keeps its place ahead of its shared payloads.
    if (streamFrame == null || streamFrame.body() instanceof StreamFrame.KeyFrame) {
      sealed.add(arrival);
    } else if (streamFrame.body() instanceof StreamFrame.Piece fragment) {
      fragments.add(new Opened(arrival, from, streamFrame, fragment));
      ends += fragment.last() ? 1 : 0;
    } else {
      runs.add(new Run(from, 1, streamFrame.toBytes()));
      hear(arrival);
    }
  }

  /**
   * Ends the assembly.
   *
   * @param canWait whether a message that begins with this packet, and is not yet whole, is left
   *     for a later command
   */
  TransportCommand.Admit finish(long proposer, Predicate<Arrival> canWait) {
    fragments.sort(STREAM_ORDER);
    for (int from = 0, to; from < fragments.size(); from = to) {
      to = from + 1;
      while (to < fragments.size() && fragments.get(to - 1).isFollowedBy(fragments.get(to))) {
        to++;
      }
      boolean lone = runs.isEmpty() && sealed.isEmpty();
      if (to < fragments.size()
          || lone
          || fragments.get(to - 1).fragment.last()
          || !canWait.test(fragments.get(from).arrival)) {
        join(fragments.subList(from, to));
      }
    }
    List<TransportCommand.Heard> cursors = new ArrayList<>();
    heard.forEach(
        (session, numbers) ->
            cursors.add(
                new TransportCommand.Heard(session.neighbour, session.number, numbers.toBytes())));
    return new TransportCommand.Admit(proposer, runs, cursors, sealed);
  }

  /**
   * Null for a multicast packet, a notice, another island's packet, or one that will raise an
   * alarm.
   */
  private @Nullable StreamFrame open(String from, Packet packet) {
    if (packet.isNotice()
        || topology.name(packet.destination()).filter(topology.self()::equals).isEmpty()) {
      return null;
    }
    try {
      return topology
          .keyring()
          .open(from, StreamFrame.context(), packet.sealed())
          .map(StreamFrame::read)
          .orElse(null);
    } catch (MalformedException _) {
      return null;
    }
  }

  private void join(List<Opened> run) {
    ByteWriter bytes = new ByteWriter();
    for (Opened each : run) {
      bytes.raw(each.fragment.bytes());
      hear(each.arrival);
    }
    Opened first = run.getFirst();
    StreamFrame.Piece whole =
        new StreamFrame.Piece(
            first.fragment.renewed(),
            first.fragment.channel(),
            first.fragment.number(),
            run.getLast().fragment.last(),
            bytes.toBytes());
    StreamFrame streamFrame =
        new StreamFrame(
            first.streamFrame.epoch(),
            first.streamFrame.theirEpoch(),
            first.streamFrame.time(),
            whole);

    runs.add(new Run(first.from, run.size(), streamFrame.toBytes()));
  }

  private void hear(Arrival arrival) {
    heard
        .computeIfAbsent(new Session(arrival.neighbour(), arrival.session()), _ -> new Ranges())
        .add(arrival.sequence());
  }
}
