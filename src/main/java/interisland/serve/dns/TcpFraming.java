package interisland.serve.dns;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;

/** Cuts a stream into DNS messages, each after its 16-bit length. One thread owns it. */
final class TcpFraming {
  private static final int USUAL_BYTES = 2048;
  private static final int MAX_BYTES = Character.BYTES + 0xffff;

  /** What has been read and not yet taken. It grows only as a long message really arrives. */
  private ByteBuffer buffer = ByteBuffer.allocate(USUAL_BYTES).flip();

  static byte[] frame(byte[] message) {
    return ByteBuffer.allocate(Character.BYTES + message.length)
        .putChar((char) message.length)
        .put(message)
        .array();
  }

  /** Reads once, when no whole message is left. False at the end of the stream. */
  boolean readFrom(ReadableByteChannel channel) throws IOException {
    int held = buffer.remaining();
    if (held == buffer.capacity() || (held == 0 && buffer.capacity() > USUAL_BYTES)) {
      buffer = ByteBuffer.allocate(Math.clamp(2L * held, USUAL_BYTES, MAX_BYTES)).put(buffer);
    } else {
      buffer.compact();
    }
    try {
      return channel.read(buffer) >= 0;
    } finally {
      buffer.flip();
    }
  }

  int heldBytes() {
    return buffer.capacity();
  }

  /** Lets go of all that has been read. */
  void discard() {
    buffer = ByteBuffer.allocate(0);
  }

  boolean hasNext() {
    return buffer.remaining() >= Character.BYTES
        && buffer.remaining() - Character.BYTES >= buffer.getChar(buffer.position());
  }

  byte[] next() {
    byte[] message = new byte[buffer.getChar()];
    buffer.get(message);
    return message;
  }
}
