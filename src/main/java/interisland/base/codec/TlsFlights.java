package interisland.base.codec;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A TLS handshake in memory, by which a certificate is tried before it is used. */
public final class TlsFlights {
  private static final int FLIGHT_BYTES = 128 << 10;

  private TlsFlights() {}

  /**
   * Gives one end what the other has sent, and returns all that it sends before it must hear more.
   */
  public static ByteBuffer reply(SSLEngine engine, ByteBuffer heard) throws SSLException {
    ByteBuffer ignored = ByteBuffer.allocate(FLIGHT_BYTES);
    ByteBuffer sent = ByteBuffer.allocate(FLIGHT_BYTES);
    int moved;
    do {
      moved = heard.hasRemaining() ? engine.unwrap(heard, ignored).bytesConsumed() : 0;
      for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
        task.run();
      }
      moved += engine.wrap(ByteBuffer.allocate(0), sent).bytesProduced();
    } while (moved > 0);
    return sent.flip();
  }

  /** A client's first flight. */
  public static ByteBuffer hello(SSLEngine client) throws SSLException {
    client.setUseClientMode(true);
    client.beginHandshake();
    return reply(client, ByteBuffer.allocate(0));
  }
}
