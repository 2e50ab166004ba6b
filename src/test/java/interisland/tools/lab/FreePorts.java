package interisland.tools.lab;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Loopback ports for servers that a test starts by itself. Unlike one that the kernel picks, such a
 * port is taken by no other test or connection while its server is down.
 */
public final class FreePorts {
  private static final Ports PORTS = new Ports();

  private FreePorts() {}

  public static synchronized int next() {
    try {
      return PORTS.next().getPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
