package interisland.serve.dnstap;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.ByteWriter;
import java.nio.ByteBuffer;

/** A buffer of framed entries, in the protocol buffers of dnstap.proto. */
final class Entries {
  static final int MAX_BYTES = 2 << 20;

  /** More than an entry has beside its reply. */
  private static final int ENVELOPE_BYTES = 200;

  // A field's tag is its number, and then three bits for its form.
  private static final int IDENTITY = 1 << 3 | 2;
  private static final int MESSAGE = 14 << 3 | 2;
  private static final int KIND = 15 << 3;
  private static final int TYPE = 1 << 3;
  private static final int FAMILY = 2 << 3;
  private static final int PROTOCOL = 3 << 3;
  private static final int QUERY_ADDRESS = 4 << 3 | 2;
  private static final int QUERY_PORT = 6 << 3;
  private static final int RESPONSE_SECOND = 12 << 3;
  private static final int RESPONSE_NANOS = 13 << 3 | 5;
  private static final int RESPONSE = 14 << 3 | 2;
  private static final int CLIENT_RESPONSE = 6;

  private final byte[] identity;
  private final ByteWriter frames = new ByteWriter();
  private final ByteWriter fields = new ByteWriter();
  private int count;

  Entries(String identity) {
    byte[] name = identity.getBytes(UTF_8);
    this.identity = new ByteWriter().u8(KIND).u8(1).u8(IDENTITY).sized(name).u8(MESSAGE).toBytes();
  }

  /** Takes the halves of an IPv6 or a mapped address. Returns false if there is no room. */
  boolean add(
      QueryLog.Transport transport,
      long high,
      long low,
      int port,
      byte[] reply,
      int length,
      long timeMs) {
    if (frames.size() + length + ENVELOPE_BYTES > MAX_BYTES) {
      return false;
    }
    fields.clear();
    fields.u8(TYPE).u8(CLIENT_RESPONSE).u8(PROTOCOL).u8(transport.number);
    if (high == 0 && low >>> Integer.SIZE == 0xffff) {
      fields.u8(FAMILY).u8(1).u8(QUERY_ADDRESS).u8(Integer.BYTES).u32((int) low);
    } else {
      fields.u8(FAMILY).u8(2).u8(QUERY_ADDRESS).u8(2 * Long.BYTES).u64(high).u64(low);
    }
    fields.u8(QUERY_PORT).varint(port).u8(RESPONSE_SECOND).varint(timeMs / 1000);
    fields.u8(RESPONSE_NANOS).u32(Integer.reverseBytes((int) (timeMs % 1000) * 1_000_000));
    fields.u8(RESPONSE).varint(length);
    int message = fields.size() + length;
    frames.u32(identity.length + ByteWriter.varintBytes(message) + message).raw(identity);
    frames.varint(message).raw(fields.array(), 0, fields.size()).raw(reply, 0, length);
    count++;
    return true;
  }

  int count() {
    return count;
  }

  ByteBuffer frames() {
    return ByteBuffer.wrap(frames.array(), 0, frames.size());
  }

  void clear() {
    frames.clear();
    count = 0;
  }
}
