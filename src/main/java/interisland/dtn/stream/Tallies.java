package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Tally tallies} at the end of an acknowledgement.
 *
 * @param renewed whether the streams that its writer sends on are renewed
 * @param differs whether its writer has found that it was sent two versions of a stream
 * @param taken of what its writer has read. A sender compares that if it has written nothing since
 * @param written of what its writer has sent and awaits a word on. A receiver compares that when it
 *     gets there, so that a stream which never rests is checked too
 * @param trueEpoch its writer's epoch, if it announces a later one since it started over; or 0
 * @param theirTrueEpoch the same of the other island, as its writer was told
 */
record Tallies(
    boolean renewed,
    boolean differs,
    Map<Transport.Channel, Tally.Reading> taken,
    Map<Transport.Channel, Tally.Reading> written,
    long trueEpoch,
    long theirTrueEpoch) {
  private static final int PRESENT = 1;
  private static final int RENEWED = 2;
  private static final int DIFFERS = 4;
  private static final int TRUE_EPOCHS = 8;

  static Tallies of(PeerStreams them) {
    long trueEpoch = them.announcedEpoch() == them.ourEpoch ? 0 : them.ourEpoch;
    Tallies all =
        new Tallies(
            them.outgoingRenewed, them.differs, none(), none(), trueEpoch, them.theirTrueEpoch);
    for (Transport.Channel channel : StreamState.CHANNELS) {
      PeerStreams.Streams streams = them.on(channel);
      if (streams.taken != null) {
        all.taken.put(channel, streams.taken.at(streams.delivered));
      }
      if (streams.written != null && !streams.unacknowledged.isEmpty()) {
        all.written.put(channel, streams.written.at(streams.next));
      }
    }
    return all;
  }

  /** Null from an island that keeps none. */
  static @Nullable Tallies read(ByteReader in) {
    int flags = in.remaining() == 0 ? 0 : in.u8();
    boolean hasEpochs = (flags & TRUE_EPOCHS) != 0;
    return (flags & PRESENT) == 0
        ? null
        : new Tallies(
            (flags & RENEWED) != 0,
            (flags & DIFFERS) != 0,
            readEach(in),
            readEach(in),
            hasEpochs ? in.varint() : 0,
            hasEpochs ? in.varint() : 0);
  }

  void write(ByteWriter out) {
    boolean hasEpochs = trueEpoch != 0 || theirTrueEpoch != 0;
    out.u8(
        PRESENT
            | (renewed ? RENEWED : 0)
            | (differs ? DIFFERS : 0)
            | (hasEpochs ? TRUE_EPOCHS : 0));
    writeEach(out, taken);
    writeEach(out, written);
    if (hasEpochs) {
      out.varint(trueEpoch).varint(theirTrueEpoch);
    }
  }

  /** Whether the other island has read something else than we wrote. */
  boolean contradictOurs(PeerStreams them) {
    return differs
        || !taken.entrySet().stream()
            .allMatch(each -> them.on(each.getKey()).wasReadAs(each.getValue()));
  }

  /** Whether the other island ran 0.5 when a checked message of ours reached it. */
  boolean showUnreadChecks(PeerStreams them) {
    return taken.entrySet().stream()
        .anyMatch(each -> them.on(each.getKey()).wasReadUnchecked(each.getValue()));
  }

  private static Map<Transport.Channel, Tally.Reading> readEach(ByteReader in) {
    int present = in.u8();
    Map<Transport.Channel, Tally.Reading> readings = none();
    for (Transport.Channel channel : StreamState.CHANNELS) {
      if ((present & (1 << channel.code())) != 0) {
        readings.put(channel, Tally.Reading.read(in));
      }
    }
    return readings;
  }

  private static void writeEach(ByteWriter out, Map<Transport.Channel, Tally.Reading> readings) {
    out.u8(readings.keySet().stream().mapToInt(channel -> 1 << channel.code()).sum());
    readings.values().forEach(reading -> reading.write(out));
  }

  private static Map<Transport.Channel, Tally.Reading> none() {
    return new EnumMap<>(Transport.Channel.class);
  }
}
