package interisland.base.udp;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.IntSupplier;

/**
 * IDs for IPv4 packets that a router may cut into fragments. Someone who could guess an ID could
 * forge a fragment, so they are random. One thread at a time uses it.
 */
final class PacketIds implements IntSupplier {
  private static final int BYTES_AT_ONCE = 1024;

  private final SecureRandom random = new SecureRandom();
  private final ByteBuffer drawn = ByteBuffer.allocate(BYTES_AT_ONCE).limit(0);

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // The buffer is the whole array.
  public int getAsInt() {
    if (!drawn.hasRemaining()) {
      random.nextBytes(drawn.clear().array());
    }
    return drawn.getChar();
  }
}
