package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dtn.link.frame.LinkVersion;
import interisland.dtn.link.frame.Ranges;
import interisland.federation.trust.Chain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a packet holds under its seal.
 *
 * @param epoch the sender's
 * @param theirEpoch the receiver's as the sender knows it, or 0 before it has heard any
 * @param time the sender's mission time, for the receiver's {@link Echo}, or 0
 */
record StreamFrame(long epoch, long theirEpoch, long time, Body body) {
  private static final int KEY_FRAME = 6;
  private static final int ACK = 7;
  private static final int LAST = 0x08;
  private static final int RENEWED = 0x10;
  private static final int TIMED = 0x20;
  private static final int PULSE = 0x40;

  /** The context in which stream frames are sealed. */
  static byte[] context() {
    return LinkVersion.context('p');
  }

  sealed interface Body {
    /** Whether the streams concerned began afresh when their sender met the receiver's epoch. */
    boolean renewed();
  }

  /** A fragment of a message. Fragments are numbered from 0 on each channel. */
  record Piece(boolean renewed, Transport.Channel channel, long number, boolean last, byte[] bytes)
      implements Body {}

  /**
   * The first fragment of a message, and what opens the shared payloads that are its other
   * fragments.
   */
  record KeyFrame(Piece head, Chain chain) implements Body {
    @Override
    public boolean renewed() {
      return head.renewed();
    }
  }

  /**
   * A whole message outside its channel's order. See {@link Pulses}.
   *
   * @param after how many of the channel's fragments were written before it
   */
  record Pulse(boolean renewed, Transport.Channel channel, long number, long after, byte[] bytes)
      implements Body {
    /** Pulses are numbered from 1, so every version acknowledges this one, and none reads it. */
    static final Pulse PROBE = new Pulse(false, Transport.Channel.CONTROL, 0, 0, new byte[0]);

    boolean isProbe() {
      return number == 0;
    }
  }

  /**
   * For each channel, the fragments that are durable at the receiver, as {@link Ranges}, and how
   * many of its own fragments, from the first, it has had acknowledged.
   *
   * @param pulse the highest number of a pulse that has come
   * @param tallies null from an island at 0.5
   */
  record Ack(
      boolean renewed,
      List<byte[]> channels,
      List<Long> settled,
      long pulse,
      @Nullable Tallies tallies)
      implements Body {
    private static final int MAX_BYTES_PER_CHANNEL = 200;

    /** What fits one packet. The channels share the room that the other fields leave. */
    static Ack of(PeerStreams them) {
      int room = StreamState.PIECE_BYTES - new StreamFrame(0, 0, 0, of(them, 0)).toBytes().length;
      int share = room / StreamState.CHANNELS.size() - 1; // its length may take a second byte
      return of(them, Math.min(share, MAX_BYTES_PER_CHANNEL));
    }

    private static Ack of(PeerStreams them, int bytesPerChannel) {
      return new Ack(
          them.incomingRenewed,
          them.channels.stream().map(each -> each.received.toBytes(bytesPerChannel)).toList(),
          them.channels.stream().map(PeerStreams.Streams::settled).toList(),
          them.pulses.heard,
          Tallies.of(them));
    }
  }

  /**
   * By the sender's clock, it was not written before this. An epoch is the time of its beginning.
   */
  long earliestTime() {
    return Math.max(epoch, time);
  }

  StreamFrame with(Body other) {
    return new StreamFrame(epoch, theirEpoch, time, other);
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(epoch).varint(theirEpoch);
    switch (body) {
      case Piece fragment -> write(begin(out, flags(fragment)), fragment);
      case KeyFrame cover -> {
        cover.chain().write(begin(out, KEY_FRAME));
        write(out.u8(flags(cover.head())), cover.head());
      }
      case Pulse pulse ->
          begin(out, PULSE | (pulse.renewed() ? RENEWED : 0) | pulse.channel().code())
              .varint(pulse.number())
              .varint(pulse.after())
              .raw(pulse.bytes());
      case Ack ack -> {
        begin(out, (ack.renewed() ? RENEWED : 0) | ACK);
        ack.channels().forEach(out::sized);
        ack.settled().forEach(out::varint);
        out.varint(ack.pulse());
        Tallies tallies = ack.tallies();
        if (tallies != null) {
          tallies.write(out);
        }
      }
    }
    return out.toBytes();
  }

  private ByteWriter begin(ByteWriter out, int flags) {
    return time == 0 ? out.u8(flags) : out.u8(flags | TIMED).varint(time);
  }

  private static int flags(Piece fragment) {
    return (fragment.renewed() ? RENEWED : 0)
        | (fragment.last() ? LAST : 0)
        | fragment.channel().code();
  }

  private static void write(ByteWriter out, Piece fragment) {
    out.varint(fragment.number()).raw(fragment.bytes());
  }

  static StreamFrame read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long epoch = in.varint();
    long theirEpoch = in.varint();
    int flags = in.u8();
    long time = (flags & TIMED) == 0 ? 0 : Echo.time(in);
    boolean renewed = (flags & RENEWED) != 0;
    int kind = flags & ACK;
    if (kind == ACK) {
      List<byte[]> channels = StreamState.CHANNELS.stream().map(_ -> in.sized()).toList();
      List<Long> settled = StreamState.CHANNELS.stream().map(_ -> Ranges.number(in)).toList();
      return new StreamFrame(
          epoch,
          theirEpoch,
          time,
          new Ack(renewed, channels, settled, Ranges.number(in), Tallies.read(in)));
    }
    if (kind == KEY_FRAME) {
      Chain chain = Chain.read(in, StreamState.MAX_MESSAGE_FRAGMENTS);
      return new StreamFrame(epoch, theirEpoch, time, new KeyFrame(readPiece(in.u8(), in), chain));
    }
    if ((flags & PULSE) != 0) {
      Pulse pulse =
          new Pulse(
              renewed,
              channel(flags),
              Ranges.number(in),
              Ranges.number(in),
              in.raw(in.remaining()));
      return new StreamFrame(epoch, theirEpoch, time, pulse);
    }
    return new StreamFrame(epoch, theirEpoch, time, readPiece(flags, in));
  }

  private static Transport.Channel channel(int flags) {
    if ((flags & ACK) >= StreamState.CHANNELS.size()) {
      throw new MalformedException("a fragment is for an unknown channel");
    }
    return StreamState.CHANNELS.get(flags & ACK);
  }

  private static Piece readPiece(int flags, ByteReader in) {
    return new Piece(
        (flags & RENEWED) != 0,
        channel(flags),
        Ranges.number(in),
        (flags & LAST) != 0,
        in.raw(in.remaining()));
  }
}
