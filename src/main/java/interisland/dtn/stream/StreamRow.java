package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link PeerStreams}. A headquarters writes one twice for each site and
 * message, so it has no names. Formats up to 6 stored CBOR, which is still read.
 */
final class StreamRow {
  /** The first byte. A CBOR map starts with another. */
  private static final int KIND = 1;

  private static final int USUAL_BYTES = 256;

  private StreamRow() {}

  static byte[] write(PeerStreams them) {
    ByteWriter out = new ByteWriter(USUAL_BYTES).u8(KIND).text(them.island);
    code(them, new RowCoder.Writer(out.u8(them.channels.size())));
    return out.toBytes();
  }

  static PeerStreams read(byte[] row) {
    ByteReader in = new ByteReader(row);
    if (in.u8() != KIND) {
      return Cbor.decode(row, PeerStreams.class);
    }
    PeerStreams them = new PeerStreams();
    them.island = in.text();
    them.channels = Stream.generate(PeerStreams.Streams::new).limit(in.u8()).toList();
    code(them, new RowCoder.Reader(in));
    return them;
  }

  private static void code(PeerStreams them, RowCoder row) {
    row.group(group -> codeOwn(them, group));
    row.group(them.timeliness::code);
    for (PeerStreams.Streams streams : them.channels) {
      row.group(group -> codeChannel(streams, group));
    }
  }

  private static void codeOwn(PeerStreams them, RowCoder row) {
    them.ourEpoch = row.number(them.ourEpoch);
    them.theirEpoch = row.number(them.theirEpoch);
    them.tallies = row.flag(them.tallies);
    them.sentTallies = row.flag(them.sentTallies);
    them.acks = row.number(them.acks);
    them.heardAt = row.number(them.heardAt);
    them.pulses.sent = row.number(them.pulses.sent);
    them.pulses.heard = row.number(them.pulses.heard);
    them.unansweredSince = row.number(them.unansweredSince);
    them.owesAck = row.flag(them.owesAck);
    them.pulses.waiting = row.rare(them.pulses.waiting, StreamFrame.Pulse.class);
    them.outgoingRenewed = row.flag(them.outgoingRenewed);
    them.incomingRenewed = row.flag(them.incomingRenewed);
    them.startedOverAt = row.number(them.startedOverAt);
    them.restoredSince = row.flag(them.restoredSince);
    them.startedOverForThem = row.flag(them.startedOverForThem);
    them.mayShowKnownRollback = row.flag(them.mayShowKnownRollback);
    them.theirTrueEpoch = row.number(them.theirTrueEpoch);
    them.outdated = row.flag(them.outdated);
    them.differs = row.flag(them.differs);
    them.owesRestart = row.flag(them.owesRestart);
  }

  private static void codeChannel(PeerStreams.Streams streams, RowCoder row) {
    streams.next = row.number(streams.next);
    streams.written = code(streams.written, row);
    Long checked = streams.checkedFrom;
    streams.checkedFrom =
        row.flag(checked != null) ? Long.valueOf(row.number(checked == null ? 0 : checked)) : null;
    streams.stalledSince = row.number(streams.stalledSince);
    streams.unnamedBelow = row.number(streams.unnamedBelow);
    streams.delivered = row.number(streams.delivered);
    streams.taken = code(streams.taken, row);
    streams.takesChecks = row.flag(streams.takesChecks);
    streams.received = row.ranges(streams.received);
    streams.unacknowledged = row.ranges(streams.unacknowledged);
    streams.unacknowledgedSince = row.number(streams.unacknowledgedSince);
    streams.onlyShared = row.ranges(streams.onlyShared);
    streams.shares = row.number(streams.shares);
    streams.ends = row.ranges(streams.ends);
    streams.expected = code(streams.expected, row);
    streams.awaited = row.rare(streams.awaited, SharedPayloads.Awaited.class);
  }

  private static @Nullable Tally code(@Nullable Tally tally, RowCoder row) {
    if (!row.flag(tally != null)) {
      return null;
    }
    Tally given = tally == null ? new Tally(0, 0) : tally;
    Tally coded =
        new Tally((int) row.number(Integer.toUnsignedLong(given.sum())), row.number(given.since()));
    return tally == null ? coded : tally;
  }

  private static Tally.@Nullable Reading code(Tally.@Nullable Reading reading, RowCoder row) {
    Tally tally = code(reading == null ? null : new Tally(reading.sum(), reading.since()), row);
    return tally == null ? null : tally.at(row.number(reading == null ? 0 : reading.fragments()));
  }
}
