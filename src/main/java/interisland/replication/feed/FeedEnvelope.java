package interisland.replication.feed;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dtn.stream.Transport;

/**
 * A message that carries a message, or a piece of a long one, on one of a session's two lanes.
 *
 * @param after how many messages of the other lane must be applied before this one
 * @param more whether the message goes on in the lane's next message
 */
record FeedEnvelope(String origin, long session, long after, boolean more, byte[] body) {
  static final int FORMAT = 1;
  static final int MAX_BODY_BYTES = Transport.MAX_MESSAGE_BYTES - 1024;

  byte[] encode() {
    ByteWriter out = new ByteWriter().u8(FORMAT).text(origin).varint(session);
    return out.varint(after << 1 | (more ? 1 : 0)).raw(body).toBytes();
  }

  static FeedEnvelope decode(byte[] message) {
    ByteReader in = open(message);
    String origin = in.text();
    long session = in.varint();
    long order = in.varint();
    return new FeedEnvelope(origin, session, order >>> 1, (order & 1) == 1, in.raw(in.remaining()));
  }

  /** Reads past the format that starts every message of the feeds. */
  static ByteReader open(byte[] message) {
    ByteReader in = new ByteReader(message);
    int format = in.u8();
    if (format != FORMAT) {
      throw new MalformedException(
          "a feed message is in format " + format + ", and this version reads format " + FORMAT);
    }
    return in;
  }
}
