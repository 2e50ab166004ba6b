package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dtn.stream.Echo;
import interisland.dtn.stream.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A stream message that carries a feed message, or a piece of a long one, on one of a session's two
 * lanes.
 *
 * @param after how many messages of the other lane must be applied before this one
 * @param more whether the message goes on in the lane's next message
 * @param trail the {@link interisland.replication.feed.state.Trail} of the messages before this
 *     one, if it is given
 * @param dating given with a heartbeat
 * @param pulse whether it is a heartbeat that changes nothing else, and may be lost. Neither end
 *     counts it or adds it to the trail
 */
public record FeedEnvelope(
    String origin,
    long session,
    long after,
    boolean more,
    @Nullable Integer trail,
    @Nullable Dating dating,
    boolean pulse,
    byte[] body) {
  // The flags of the first byte.
  private static final int WITH_TRAIL = 1;
  private static final int WITH_DATING = 2;
  private static final int PULSE = 4;

  public static final int MAX_BODY_BYTES = Transport.MAX_MESSAGE_BYTES - 1024;

  /**
   * When a heartbeat was made, by no wall clock.
   *
   * @param echo of this message
   * @param ageMs how old the heartbeat can have been when this message was written
   */
  public record Dating(Echo echo, long ageMs) {}

  public FeedEnvelope(String origin, long session, long after, boolean more, byte[] body) {
    this(origin, session, after, more, null, null, false, body);
  }

  public byte[] encode() {
    ByteWriter out =
        new ByteWriter()
            .u8(
                (trail == null ? 0 : WITH_TRAIL)
                    | (dating == null ? 0 : WITH_DATING)
                    | (pulse ? PULSE : 0));
    if (trail != null) {
      out.u32(trail);
    }
    if (dating != null) {
      dating.echo.write(out).varint(dating.ageMs);
    }
    return out.text(origin).varint(session).varint(after << 1 | (more ? 1 : 0)).raw(body).toBytes();
  }

  public static FeedEnvelope decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    int flags = in.u8();
    Integer trail = (flags & WITH_TRAIL) == 0 ? null : in.u32();
    Dating dating = (flags & WITH_DATING) == 0 ? null : new Dating(Echo.read(in), Echo.time(in));
    String origin = in.text();
    long session = in.varint();
    long order = in.varint();
    return new FeedEnvelope(
        origin,
        session,
        order >>> 1,
        (order & 1) == 1,
        trail,
        dating,
        (flags & PULSE) != 0,
        in.raw(in.remaining()));
  }
}
