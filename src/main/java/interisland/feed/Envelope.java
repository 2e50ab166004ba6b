package interisland.feed;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.post.Post;

/**
 * A letter that carries a message, or a piece of a long one, on one of a session's two lanes.
 *
 * @param after how many letters of the other lane must be applied before this one
 * @param more whether the message goes on in the lane's next letter
 */
record Envelope(String origin, long session, long after, boolean more, byte[] body) {
  static final int FORMAT = 1;
  static final int MAX_BODY_BYTES = Post.MAX_LETTER_BYTES - 1024;

  byte[] encode() {
    ByteWriter out = new ByteWriter().u8(FORMAT).text(origin).varint(session);
    return out.varint(after << 1 | (more ? 1 : 0)).raw(body).toBytes();
  }

  static Envelope decode(byte[] letter) {
    ByteReader in = open(letter);
    String origin = in.text();
    long session = in.varint();
    long order = in.varint();
    return new Envelope(origin, session, order >>> 1, (order & 1) == 1, in.raw(in.remaining()));
  }

  /** Reads past the format that starts every letter of the feeds. */
  static ByteReader open(byte[] letter) {
    ByteReader in = new ByteReader(letter);
    int format = in.u8();
    if (format != FORMAT) {
      throw new MalformedException(
          "a feed letter is in format " + format + ", and this version reads format " + FORMAT);
    }
    return in;
  }
}
