package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dtn.stream.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A message that carries a message, or a piece of a long one, on one of a session's two lanes.
 *
 * @param after how many messages of the other lane must be applied before this one
 * @param more whether the message goes on in the lane's next message
 * @param trail the {@link Trail} of the messages before this one, if it is given
 */
public record FeedEnvelope(
    String origin, long session, long after, boolean more, @Nullable Integer trail, byte[] body) {

  /** A flag of the first byte. */
  private static final int WITH_TRAIL = 1;

  public static final int MAX_BODY_BYTES = Transport.MAX_MESSAGE_BYTES - 1024;

  public FeedEnvelope(String origin, long session, long after, boolean more, byte[] body) {
    this(origin, session, after, more, null, body);
  }

  public byte[] encode() {
    ByteWriter out =
        trail == null ? new ByteWriter().u8(0) : new ByteWriter().u8(WITH_TRAIL).u32(trail);
    return out.text(origin).varint(session).varint(after << 1 | (more ? 1 : 0)).raw(body).toBytes();
  }

  public static FeedEnvelope decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    Integer trail = (in.u8() & WITH_TRAIL) == 0 ? null : in.u32();
    String origin = in.text();
    long session = in.varint();
    long order = in.varint();
    return new FeedEnvelope(
        origin, session, order >>> 1, (order & 1) == 1, trail, in.raw(in.remaining()));
  }
}
