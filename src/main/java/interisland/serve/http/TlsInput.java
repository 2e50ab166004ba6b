package interisland.serve.http;

import java.nio.ByteBuffer;

/**
 * Follows the records that a TLS client sends, to tell what Jetty and the engine may hold of them.
 * Neither says so itself. Its connection's lock guards it.
 */
final class TlsInput {
  private static final int HEADER_BYTES = 5;

  /** Jetty keeps a whole buffer for a record that has begun. */
  private static final int BUFFER_BYTES = 20 << 10;

  /** The engine gathers a handshake's message of up to this size, at any time. */
  private static final int MAX_MESSAGE_BYTES = 32 << 10;

  /** It keeps a whole message as it came, as parsed, and for the handshake's hash. */
  private static final int COPIES = 3;

  private int headerRead;
  private int length;
  private int bodyLeft;
  private int unexplained;

  void add(ByteBuffer read) {
    unexplained = Math.min(MAX_MESSAGE_BYTES, unexplained + read.remaining());
    while (read.hasRemaining()) {
      if (bodyLeft > 0) {
        int skipped = Math.min(bodyLeft, read.remaining());
        read.position(read.position() + skipped);
        bodyLeft -= skipped;
      } else {
        // A header ends with the length of its body.
        length = (length << Byte.SIZE | Byte.toUnsignedInt(read.get())) & 0xffff;
        headerRead = (headerRead + 1) % HEADER_BYTES;
        bodyLeft = headerRead == 0 ? length : 0;
      }
    }
  }

  /** What has come so far has made a call, so none of it is an unfinished handshake. */
  void understood() {
    unexplained = 0;
  }

  int heldBytes() {
    return COPIES * unexplained + (headerRead + bodyLeft > 0 ? BUFFER_BYTES : 0);
  }
}
